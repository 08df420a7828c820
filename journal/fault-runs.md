# Independent fault runs of the changes after `14d9c165`

A model that wrote none of the changes read them, and ran real processes with debug assertions on an overloaded machine. It found no loss and no wrong outcome.

## Random faults

Each run had 70 to 110 s of `bench` with its verification, on 3 to 10 nodes, at 4,000 or 40,000 writes/s. The faults were pauses, kills, stops, emptied and older disks, and kills of all nodes.
Some runs added and removed rows during the faults, or demoted two rows and then emptied a third node. Each ended with `audit --from-block 1`, and with `check` if it had recorded a history.
Eight also compared all balances with a restore into another shard count.

| Builds | Runs | Workloads | Result |
| --- | --- | --- | --- |
| From the barriers to the one controller | 15 | `national`, `bursts`, `contended`, `random-ids`; binary and HTTP; with and without early cuts | No unknown outcome, and no failed audit |

- Four runs of `national` reported expiries as violations. Each had a gap in commits of over 5 s, which the verifier's bound on late expiries does not exempt. Only the printed messages were examined, and the times of two runs.
- In one run, `check` reported an account that the test itself had created outside the history.
- `national` counted failed reads in three runs. Their causes were not separated from the generator's limit on pending reads.

## Aimed tests

| Attempt | Result |
| --- | --- |
| A backup from each of the 31 subsets of five directories, after a demotion and a third failure | It succeeds exactly with two voting rows, and has the last payment (`demoted_rows.rs`). |
| The two demoted nodes restart with a current, an older or an emptied third | They decide nothing. |
| All three original rows are replaced beside an idle gateway, an indexer and a followed export | All three continue, and miss nothing. |
| Node.js sends 212 batches of up to 50,000 operations on one HTTP/2 connection, and resets 36 within their bodies | Every other one is answered, and each operation applies once. |
| `scripts/check-upgrade` from 0.4.0, at `3e8b22ae` | All 447,398 outcomes match. |

Only read, and not tested: the unsafe code of `LargeArray` and of the allocator's thread cache, and the placement of voters in regions. No run partitioned the network.
