# review-1: Balance reads keep a restarted voter out of the sequencer, and one later crash halts the ledger

Status: fixed

**Found by** the tester `review`, a model acting as a tester. **Promise:** F1, F2.

**How it showed.** A distant voter restarts under continuous balance reads: it stays out of the sequencer, so one more failure halts the ledger.

**Cause.** Three windows were counted in entries: 8 for a learner's promotion, and 64 each for the Raft entries and the feed entries in memory. Read barriers are entries, so under steady reads
all three were shorter than a distant node's round trip. The learner was never promoted, and each snapshot was outdated when it was acknowledged.

**Fix.** Each window also covers the entries of the last 1 to 2 s (`TrailingIndex`). So a distant node also returns from a snapshot of the feed to its entries.

**Safety.** Joint consensus is safe with any lag of a new voter. The lag only bounds how long commits may wait for it, and 8 entries were already 1.6 s of default blocks. Retaining more committed entries changes no decision.

**Cost.** Up to 2 s of entries in memory, twice on a voter.

**Not changed.** A voter writes its whole state every 512 entries, so reads make that frequent. It delays commits by one write, but keeps no voter out. Not counting barriers would let the log on disk grow with the read rate.

**Test.** `distant_voter_rejoins_under_continuous_reads` in [restarts.rs](../crates/sequencer/tests/simulation/restarts.rs).

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** With windows in entries, the test fails at 60 ms.
