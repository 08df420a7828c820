# losses-2: Stored transfers resemble a newer disk format, so after a crash no node starts

Status: fixed

**Found by** the tester `losses`, a model acting as a tester. **Promises:** F2, U4.

**How it showed.** SIGKILL left a segment that ended with a caller's row. Each start then exited with `has format version 4169752954`.

**Cause.** The version of a file's last 32 bytes was trusted after an unseeded checksum of those bytes.

**Fix.** A segment's version comes from the trailer that the manifest records, or that the search of [storage-3](bug-storage-3-forged-trailer-pays-twice.md) has verified. A newer version
at the end of another history file counts only if its directory and the sections that it lists verify (`ContainerReader::read_directory`, `version_check.rs`). Otherwise the file is corrupt, and is quarantined.

**Tests.** The cases with version 99 in `storage/tests/history/forgery.rs`. The tests of newer formats are unchanged, except that they now include the manifest.
The script showed the bug on be566a7. It passes on the fixed build, also with `--all-nodes`, and with `--all-nodes` when be566a7 tears the files. Each is one run.

**Cost.** A history file of a later release with another layout is recognized through `identity` and the manifest, which that release writes first. Copied alone into an older directory, it counts as corrupt, and is kept.

**Without the fix.** If the last trailer's version is trusted, the three tests with version 99 fail with `NewerFormat`.
