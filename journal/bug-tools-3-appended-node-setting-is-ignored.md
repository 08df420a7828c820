# tools-3: A key at the end of a node file is ignored without a message

Status: fixed

**Found by** the `tools` tester, a model acting as a tester. It had been suspected from the code.

**How it showed.** `archive` and `history_cache_mib` were appended to the node files. The nodes started without them, and `status` was `healthy`.

**Cause.** The file ends with the table `[credentials]`, which accepted unknown keys.

**Fix.** That table refuses them, in node files and in profiles. The error names the key.
The report also noted that `status` is `degraded` until the last row has the archive. That is intended, and the manual now says what to wait for.

**Test.** `setting_after_the_last_table_header_is_an_error` (`server`), which failed without the fix.

**Script.** The original expects that the node starts, so it is obsolete. Its replacement, `reproduce-refusal`, also accepts an exit that names the key.
It shows the bug on be566a7, and passes now; one run each.

**Cost.** A node whose file has such a key does not start until the key is moved.
