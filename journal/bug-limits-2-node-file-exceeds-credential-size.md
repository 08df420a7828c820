# limits-2: A node file can exceed systemd's credential size

Status: fixed

**Found by** a model's review of limits. **Promise:** O15.

**How it showed.** With 7,000 tokens, `node add` wrote a file of 1,183,462 bytes. The unit loads it with `LoadCredential`, which takes at most 1 MiB. It was not run under systemd.

**Cause.** The file had the whole configuration, with the hash of every token.

**Fix.** It has no tokens, which a node cannot use before it registers. Its configuration has the previous version, so every client replaces it.

**Tests.** `test_file_of_an_added_node_does_not_grow_with_the_tokens`.

**Cost.** None. Certificates stay in the file, because a starting node needs their revocations.

**Without the fix.** The test shows the bug on be566a7.
