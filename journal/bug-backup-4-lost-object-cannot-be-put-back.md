# backup-4: After a restore with a declared loss, the object cannot be put back

Status: fixed

**Found by** the `backup` tester, a model acting as a tester.

**How it showed.** The lost object was put back after a restore. Lookups of its IDs still timed out, and every node called it corrupt.

**Cause.** The catalog entry of a declared loss has no hash, and the reader required an equal one. Such an entry can also span several objects, of which the reader tried only the first.
An entry that was made from a replacement has the same form.

**Fix.** For an entry without a hash, an original object that contains the block serves as a replacement. A read that still fails covers only the blocks up to the next object, so each object that is put back counts.

**Test.** `objects_that_are_put_back_serve_a_catalog_entry_without_a_hash` (`storage`), which failed with the fix disabled.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** Such a read lists the shard's objects. Like a replacement, the object is protected only by its checksums and the lineage in its name.
