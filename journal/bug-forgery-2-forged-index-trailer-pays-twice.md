# forgery-2: Chosen IDs forge the end of an index run, and its truncation pays twice

Status: fixed

**Found by** the tester `forgery`, a model. **Promises:** B6, F15, U4. The fix of [storage-3](bug-storage-3-forged-trailer-pays-twice.md) had listed it as a limit.

**How it showed.** 512 IDs of a `pay` token formed a directory and a trailer in a run's first page. The run was truncated to that page. The node accepted it, the scrub passed, and 20 confirmed payments committed again.
With a forged format version, the node did not start. Nor did it with a checkpoint whose account IDs formed such an end.

**Cause.** Only segments had a manifest entry, and opening a run read none of its pages.

**Fix.** The manifest also has the length and the directory checksum of each run, before the file has its name. A run with another end is corrupt, and is rebuilt.
A run without an entry is checked once: its last 16 MiB must consist of whole pages, fences and filters without a gap.
In every file, only a merge's zero padding may now precede the directory. So a forged checkpoint needs the checksum of all earlier bytes, among them the digest of the forging operations.

**Rejected.** Reading or rebuilding every older run would make the first start take time in proportion to all history. A salt needs a source of secrets in storage, and still leaves the older runs.

**Tests.** `run_that_is_truncated_after_a_forged_partition_is_rebuilt` and `well_formed_run_with_another_trailer_than_the_manifest_is_rebuilt` get wrong lookups without the fix.
`checkpoint_whose_directory_covers_only_its_first_byte_is_corrupt` fails without it too.
The tester's script passes, also with `version`, once each. So does that for checkpoints, in the three of six runs whose forgery reached its offset.

**Cost.** One more write of the manifest per run, on the background lane. The first start after an upgrade reads up to 16 MiB per run. Neither was timed.

**Limits of 0.4.0,** from reading the code. [Names that record the ends](file-ends.md) have since replaced the manifest, and removed them.

- A run without an entry could still be forged by a caller who owns over 16 MiB of consecutive entries, if it is truncated exactly there before the entry is written.
- Checkpoints, catalogs and ID filters have no entry. Their sections must cover the file from offset 0 under their checksums. An entry for the checkpoint would reject one that 0.3.0 has written after a rollback.
- The tester `tails`, a model, noted that the digest omits references. So a forgery in a checkpoint's last blocks is prevented mainly by their unpredictable timestamps. That tester also found [tails-1](bug-tails-1-forged-directory-extends-a-filter.md).

**Since 0.6.0,** an older run is [compared with its segments](bug-independent-2-foreign-history-pays-twice.md#files-of-releases-up-to-040), so even an exact forgery hides no ID of a local block (`older_run_that_lacks_ids_is_rebuilt`).
[storage-3](bug-storage-3-forged-trailer-pays-twice.md#older-files-that-end-at-a-forgery) has what remains.
