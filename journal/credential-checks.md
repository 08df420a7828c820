# Independent checks of credentials

A model that had not written the code read it, and tested real processes. It found [tenants-1](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md),
[tenants-2](bug-tenants-2-two-holds-share-an-expiry-id.md) and [tenants-3](bug-tenants-3-settlement-request-reveals-hidden-legs.md). These attempts found nothing:

| Attempt | Result | Test |
| --- | --- | --- |
| Requests of expired and of revoked credentials wait in the sockets of a paused leader or follower: binary, as a gateway's batch, and over HTTP | Each is rejected, and the feed has none. | `scope_boundaries.rs` |
| A raw capture of another's hold with a column of absent actors, a stated parent, the action of an expiry, or a foreign key | Refused or rejected | `scope_boundaries.rs` |
| Tokens and certificates of 0.4.0, of four roles and revoked, make 20 requests each before and after the upgrade | All 100 statuses are equal. Each repeated HTTP commit returns its first block, also with an ID of version 14. | One run of `14d9c165`; `releases.rs` repeats it on a fixture |
| The authority rotates under `peak` with 200,000 accounts, on three nodes that share three cores with the generator. The rate is 463,000/s, half of the 926,000/s that a 6 s run at `--rate max` committed. | 14.8M payments, none unknown, no violation. The p99 is 332 ms, and the maximum 647 ms. | One run of `14d9c165`; `rotation.rs` has 4,000/s |

By the code, a credential with ranges in `global` learns the outcome of any ID of `global` by cancelling it. That namespace is shared, and such a credential can also occupy its IDs.

## Cost

`national` with 100,000 accounts at 50,000 writes/s for 12 s, on one node of `14d9c165` with one reserved core. The three variants ran side by side, three times.

| Certificate | CPU seconds of the node | Bytes of segments and checkpoints per operation |
| --- | --- | --- |
| Without an actor | 4.02, 3.70, 3.98 | 45.5, 45.5, 45.2 |
| With an actor | 4.00, 3.96, 4.49 | 45.8, 45.7, 45.7 |
| With an actor, and two ranges each for debits and credits | 3.81, 4.02, 4.15 | 45.7, 45.5, 45.5 |

The runs differ by more than the variants. In a profile of the third, 264 of 21,427 samples, or 1.2%, have a scope or an actor anywhere in their chain of inlined functions.
That omits callees that were not inlined, such as the copy of a batch. Read ranges were not measured, because `bench` must read all accounts.

## Without a quorum

The sequencer checks the certificate of each command. A node or an indexer serves ledger data and takes payments only while it has confirmed the
revocations with the sequencer's quorum within 2 s, so `revoke` waits that long. At most 10,000 certificates are unrevoked.

A node that reaches no quorum checks requests for its status and configuration against the revocations that it has, and omits the hottest accounts. A starting node answers only
those, with the configuration in its node file. It accepts `node declare-lost` once a majority of the
sequencer's voters has told it the revocations on their disks, and rejects a certificate that any of
them lists.

## The lease on the tokens

```

The cluster stores only a hash of the secret. A gateway trusts its copy of the tokens for one
second, and answers 503 if it cannot renew the copy within its timeout. So
`token revoke` waits until a majority of the sequencer's voters have the revocation, and then for one second and one block interval.
The command must reach that majority. So must a gateway, to send payments while slow disks make a renewal take over 0.5 s.

