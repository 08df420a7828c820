# halts-1: After the import of a catalog, a snapshot attaches diverged segments again

Status: fixed

**Found by** the developer `halts`, a model, by reading the code for [forks-1](bug-forks-1-snapshot-comparison-needs-archive.md). **Promises:** those of [operator-5](bug-operator-5-snapshot-keeps-diverged-history-pays-twice.md), of which it is a remaining case.

**How it showed.** In a storage test, a receiver with diverged blocks installed a snapshot, and its lookups then differed from the source's history. It was not reproduced on real processes.

**Cause.** If an imported catalog ended within one of the receiver's segments, the later segments became detached. The comparison covers only attached history, which was then empty.
Once the source's blocks had filled the gap, maintenance attached those segments, and they replaced the source's blocks.

**Fix.** The import turns the segments after such a gap into retained ones, before it writes the catalog. They answer no lookup.

**Test.** `no_diverged_block_survives_the_import_of_a_catalog` (`storage`) fails without the fix.

**Cost.** The receiver copies those blocks from the source, and stores them twice until they are archived and deleted.
