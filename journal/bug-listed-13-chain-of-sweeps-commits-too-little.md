# listed-13: A chain of sweeps commits less than its allowance

Status: fixed

**Found by** a model that checked the executor independently. **Promise:** P6.

**How it showed.** Sixty sweeps connect shared sources with nearly full destinations, and their IDs follow the shards' priority. After 32 passes, some committed while their source had funds and their destination had room.

**Cause.** A shard holds the grant that the next one needs, so a pass can finish only one shard's sweeps.

**Fix.** Under rules 6, the sweeps that are unfinished after eight passes go to shard 0, which requests for all of them. A sole requester gets every allowance whole, so that one pass is exact for any shard count.

| Option, compared by reasoning | Result |
| --- | --- |
| One pass per shard | Exact, but a caller could give a block 480 rounds with 240 shards, and a step number has 8 bits. |
| Defer or skip the unfinished sweeps | They have already taken part of their amounts. |
| One shard decides all sweeps | Its work grows with the sweeps of every block. |
| **That, only after eight passes** | Blocks without such contention are unchanged. |

**Cost.** In such a block, shard 0 handles every unfinished sweep once. The longest block has 20 rounds of sweeps instead of 64. The messages have two new records.

**Tests.** `chain_of_sweeps_leaves_no_allowance_after_the_serial_pass`; the same chain still ends short under rules 5. `random_sweeps_between_tight_accounts_end_well_before_the_pass_limit` now reaches the serial pass too.
Random scenarios rarely need eight passes. So a build with the serial pass after the first also ran 10,000 cases against the reference model, and 150 seeds of `--wallet`, without a failure.
