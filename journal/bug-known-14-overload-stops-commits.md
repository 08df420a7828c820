# known-14: Overload alone stops commits

Status: not reached

**Found in** [performance-runs.md](performance-runs.md). **Promise:** F17.

**How it shows.** Three one-core nodes are overloaded: no caller gets a commit for up to 10 s.

**Suspected cause,** from reading the code. The admission limit is two to three times the capacity, the cut window fills, and clients resend: the loop of known-18. A block may take 4.5 intervals under overload since the admission window grew, where it took under 3.

**Test.** [`known_bug_overloaded_blocks_take_under_three_intervals`](../crates/sequencer/src/admission.rs), an expected failure, shows the long blocks. No test shows the gap itself: `scripts/benchmark-local.sh --pin -- --accounts 10M --rate 4M --warmup 1s --duration 30s` gave gaps of 2.2, 5.2 and 1.1 s on an idle 32-core machine.
