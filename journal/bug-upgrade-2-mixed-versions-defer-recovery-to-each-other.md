# upgrade-2: During an upgrade, an old and a new voter each leave the recovery to the other

Status: fixed

**Found by** the tester `record`, a model acting as a tester. **Promise:** F1, F2, U1.

**How it showed.** Node 1 was upgraded and node 2 was not. After about one in six restarts of nodes 1 and 3, the ledger halted with all nodes running. No release has it.

**Cause.** Node 2 started an attempt, and dropped it when node 1 answered, because 0.3.0 always defers to the first voter. Node 1 deferred to the voter with the unfinished attempt.

**Fix.** An unfinished attempt gives its coordinator precedence only if that has answered in protocol 4.

**Tests.** `only_a_peer_of_protocol_4_coordinates_because_of_its_unfinished_attempt`. The script passes, also with `--two-rows`.

**Cost.** None.

**Without the fix.** The test fails.
