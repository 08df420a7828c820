# core-1: One row's wrong clocks move block time ahead when another row reboots, and it then stands still

Status: not reached

**Found by** the tester `core`, a model acting as a tester. **Promise:** L14.

**How it shows.** One row's clocks are ahead, and another row is down for 10 s: block time jumps ahead, and stands still until the real time reaches it.

**Suspected cause,** from reading the code. `crates/sequencer/src/consensus/clocks.rs`: `estimate_unix_micros` takes the median of the *samples that it has*, not of the voters. After
`MAX_SAMPLE_AGE` these are two wrong clocks and one right one, so even a leader with a right clock adopts the wrong time. `cuts.rs` never lowers it again.
"The lower middle of an even count" protects only a group of three. A time that is too late is safe only if a majority of all *voters* has reached it.

**Test.** [`test_wrong_clocks_of_one_row_do_not_move_block_time_when_another_row_restarts`](../tests/known_bugs/test_sequencer.py), an expected failure. The tester `tools` found the same bug, as tools-5, and saw that a restored ledger keeps the frozen time.
