# Check of the skip of ended credentials (tester `ended`, a model)

All runs used the release binary of 93e48351. One halt showed (ended-1). No divergence, failed restart, doubled ID, "not stored" that was stored, or skipped valid credential showed.

## Revocations and expiries under load

A new load script revoked tokens and certificates, or let them expire, seconds after their creation, and reused token names. Half of its batches were sent again at once, or within 0.2 s, by a valid or another ending token.
It sent transfers with one or three legs, and competing refunds. Its checker compared every reply with the export, recomputed the balances, and ran `audit --from-block 1`.

| Trial | Count | Result |
| --- | --- | --- |
| That script, with 3 or 6 nodes and 3 to 60 shards, and with kills, pauses, lost majorities, erased disks, corrupt identity files, loss declarations and early cuts | 10 runs, 785 tokens, 987,000 stored operations | Passed |
| Among them, upgrades under load, from 0.5.0 (2), 0.4.0 and 0.3.0 | 4 | Passed |
| Among them, a kill of all nodes under load, an offline backup, and its restore with another shard count | 9 | Each had every confirmed outcome. |
| Among them, runs with unlimited funds, which avoid deferrals | 2 | No operation was in a block after its credential's end. |
| The harness of `final`, with a faster rotation of credentials, and Rust clients of an earlier commit | 9 variants, 72 episodes, 2.2 million submissions | Passed |
| `bench` at full speed whose certificate ends, with kills and erased disks just then | 7 ends, 16 million operations | Up to 331 skipped entries per node; the audit passed. |
| A certificate or token expires while two of three nodes are paused | 8 | Nothing committed, and each repeat committed once. Only the variant without a restart is known to reach the skip: the binary before the fix committed 12 of 12 there, and none after a restart of all nodes. |
| A restore of a ledger that had revoked `admin`, or had given that name to an expired token | 2 | The new credentials paid, also after restarts. |
| A renewal and all three steps of a rotation | 1 | Valid certificates paid after each, and a revoked one did not. |

With scarce funds, 3 to 115 operations per run were in a block after their credential's end, not counting runs that began on 0.5.0. After a revocation, it was one of the first two blocks; after an expiry and a restart, up to 3 s later.
That fits the documented exception for deferred operations, but the export cannot confirm that each was deferred. The binary before the fix had about 1,500 in a run of 8 s.

## Admin certificates and loss declarations

- A certificate with an expiry ran commands while each one of three clocks was two hours ahead, also after a restart of all nodes. With two voters and one such clock, `declare-lost` named that clock, and succeeded after its correction.
- In about 35 random rounds on three and five voters, running nodes were declared lost, also all in turn, or just before a crash. A later pause and crash never halted the ledger, and no confirmed block changed.
- A declaration of a running node at the moment of another's crash halts three voters (ended-1).

## Not tried

e1c79bbf and dbdb91d0 were only read. Not run: a full disk at the first snapshot after an upgrade; a crash between that snapshot's start and its first chunk; certificates of 0.1.0; an expired admin certificate beside a slow clock.
