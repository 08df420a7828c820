# known-22: Delayed Raft messages postpone an election

Status: not reached

**Found in** [simulator.md](simulator.md). **Promise:** F3, F4, A6.

**How it shows.** Raft messages arrive seconds late, after their sender has failed: they postpone the election.

**Suspected cause,** from reading the code. Every message of the leader counts as a sign of life, also one that later messages have overtaken.

**Test.** [`known_bug_overtaken_messages_do_not_postpone_an_election`](../crates/sequencer/tests/simulation/known_bugs.rs), an expected failure. The election takes 856 ms, where 560 ms bound the cut gap without delays. Two related causes have no test, because no seed is known to fail by them: a very slow node holds a batch that waits for the archive, and an archive read outlasts its fault and holds its lane.
