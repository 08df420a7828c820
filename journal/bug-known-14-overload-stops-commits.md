# known-14: Overload alone stops commits

Status: not reached

**Found in** [performance-runs.md](performance-runs.md). **Promise:** F17.

**How it shows.** Three one-core nodes are overloaded: no caller gets a commit for up to 10 s.

**Suspected cause,** from reading the code. The admission limit is two to three times the capacity, the cut window fills, and clients resend: the loop of known-18. A block may take 4.5 intervals under overload since the admission window grew, where it took under 3.

**Test.** [`known_bug_overloaded_blocks_take_under_three_intervals`](../crates/sequencer/src/admission.rs), [`test_overload_alone_does_not_stop_commits`](../tests/known_bugs/test_overload.py), all expected failures. The first is deterministic. The gap itself showed in one of three runs of the second's load.
