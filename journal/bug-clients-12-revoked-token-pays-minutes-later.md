# clients-12: A revoked token's payment is submitted 67 s after `token revoke` returned

Status: fixed, except for a certificate without a record, and for a deferred operation

**Found by** the tester `clients`, a model acting as a tester.

**How it showed.** Abandoned batches filled a token's pacer. A later payment of that token waited behind them, and committed
66 s after the revocation.

**Cause.** The gateway checked a token last when the body had arrived. The pacer, the lock of large batches, the loop of a
settlement, and the client's capacity, queue and retries all wait after that.

**Fix.** A check after each of those waits would have missed the next one, so the check is where operations leave the process.

- Each fetch of the tokens closes the callers of revoked ones (`Client::close_caller`). Their pending and later operations end as unknown.
- The client sends and resends operations only under a lease, which each fetch renews (`Client::set_submission_lease`). So a gateway that was
  cut off during the revocation sends nothing before it has learned of it. Pending writes keep the lease renewed.

The result is unknown and not 401, because an earlier attempt may commit.

**Tests.** The three in `client/tests/client/callers.rs`, and
`token_is_revoked_while_a_lost_shard_halts_the_ledger_and_its_waiting_payment_is_dropped`.

**Scripts.** `reproduce` fails on 0.3.0, and passes now.

**Cost.** While a fetch takes over 0.5 s, the lease can have gaps in which payments wait. See [access-1](bug-access-1-paused-gateway-sends-revoked-payment.md) for the lease of a slow fetch.

**Not built.** Ending all pending operations when the lease expires is simpler, but every slow election would have made them unknown.

**Without the fix.** Two tests of `callers.rs` fail without the client's lease, and the cluster test fails if the gateway closes no caller. All three of `callers.rs` passed if
`close_caller` left pending operations queued; the new `closing_a_caller_drops_its_queued_operation` fails then. No test is known to fail if the gateway sets no lease:
in a cluster test with a paused gateway, the payment did not commit either, in two runs, so it was not kept.

## An operation that a node has accepted

**How it showed.** A node checked a credential when it accepted an operation. If the shard then lacked a majority, the entry was cut after the revocation had returned, and committed.
So did an operation whose credential expired during the halt.

**Fix.** A revoked actor has `end_block`, the first block after its revocation. From rules 6 on, a block skips the operations of an actor that has ended by then, or has expired at the block's time.

- Every replica skips the same operations. A configuration that comes with a cut has every earlier revocation, and a later revocation names a later block. Releases up to 0.5.0 skipped nothing, so their blocks are exempt.
- A skip stores nothing, and leaves the ID unused. It precedes the search for repeats, whose extent differs among replicas.
- The writer is unchanged. It appends a skipped operation three more times, and then rejects it as `Unavailable`. The client's repeat gets `Revoked`, so its result is unknown.
- A restore revokes actors without revoking their names. An unrecorded certificate with such a name got the revoked actor, and would now be skipped forever. It gets no actor instead.

| Option, compared by reasoning | Result |
| --- | --- |
| `revoke` waits until every accepted entry is decided | It could not finish while a shard is halted, which `token_is_revoked_while_a_lost_shard_halts_the_ledger_*` requires. |
| The writer drops the entry | A sibling may have it, and a new epoch then certifies it. |
| A block skips every entry that was checked before the last revocation | It needs no actor, but each revocation would delay all payments, and a series of them would stop the ledger. |

**Cost.** One pass over a block's column of actors, and one lookup per run of equal actors. It was not measured. An operation in flight at a revocation or an expiry is now unknown and not executed, also in a healthy cluster.

**Tests.** In the simulator's `authority.rs`: `accepted_payment_does_not_commit_after_its_revocation`, `*_after_its_certificate_has_expired` and `copy_of_a_revoked_certificates_payment_commits_once_for_a_valid_client`.
All three fail without the skip. A token's operation takes the same path. 2,000 new seeds of each workload passed, but random runs revoke no credential.

**What remains.**

- A certificate of 0.1.0 has no record, so its operations have no actor. That is the expected failure `known_bug_accepted_payment_of_an_unrecorded_certificate_*`.
- An operation that a block before the revocation has deferred is decided within the next four blocks, which a halt can delay. Its demands are sent before the next cut is known, so a skip would have to change the merge rule. That was not attempted.
- The revocation of a gateway's certificate does not end what it has submitted for valid tokens.
