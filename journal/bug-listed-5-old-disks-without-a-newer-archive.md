# listed-5: A majority of old disks passes unless the archive is newer

Status: open, and has no fix. Found by a model that read the code.

**How it shows.** A majority of the nodes starts from disk snapshots. If the archive has no later block, they serve, so confirmed payments are lost and their money is spent again.
That takes a ledger without an archive, snapshots from after the newest tail, or `archive declare-gone`.

**Why it has no fix.** Take two runs. In the first, all nodes lose power at time T and restart, and they must serve. In the second, their disks are copied at T, the cluster confirms a payment,
and the nodes restart from the copies. If nothing outside those disks has recorded the payment, each node reads the same bytes and gets the same answers in both runs. So it serves in both.

Only a write outside the disks before each confirmation separates the runs. Without an archive there is no such place. With one, every payment would wait for the archive, and its outage would halt the ledger.
`declare-gone` is the operator's statement that this record is lost. A surviving node with newer data is already used: it blocks the recovery.

**Options considered.**

| Option | Why not |
| --- | --- |
| Compare inode numbers or file times | A volume snapshot keeps them, and a legitimate move to another disk changes them. |
| A clean stop writes a last head | Tails already cover a clean stop within a second, and a crash writes none. |
| Clients present their newest block | `min_block` does so for one caller's reads. A new caller has none, and trusting it would let any caller end the ledger. |

**Test.** The expected failure `known_bug_old_disks_without_an_archive_commit_nothing`.
