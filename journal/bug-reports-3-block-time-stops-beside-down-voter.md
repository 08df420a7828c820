# reports-3: Block time stops while one voter is down, if another voter's clock is behind

Status: not reached

**Found by** the tester `reports`, a model acting as a tester. **Promise:** L14.

**How it shows.** One voter is down, and another voter's clock is behind: block time stops, so timestamps are too early.

**Suspected cause,** from reading the code. In `crates/sequencer/src/consensus/clocks.rs`, `record_sample` discards the absent voter's sample after `MAX_SAMPLE_AGE` (10 s).
`estimate_unix_micros` then takes the lower of two clocks, although the discarded sample had shown that this one is the outlier.

**Test.** [`test_block_time_advances_with_one_voter_down_and_one_clock_behind`](../tests/known_bugs/test_sequencer.py), an expected failure.
