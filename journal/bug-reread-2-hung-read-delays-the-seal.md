# reread-2: One old object whose read hangs delays every audit

Status: open

**Found by** the tester `reread` of 0.6.0, a model, in the fix of [known-6](bug-known-6-audit-misses-silent-corruption.md).

**How it shows.** S3 never answers the read of one old object. `backup seal --skip-old-history` then rejects payments for 33 s instead of 4 s, and `backup create --skip-old-history` takes up to 31 s instead of 3 s.

**Cause.** A slice of the pass owns the auditor, and checks its deadline only between objects. So each audit waits for the request's timeout of 30 s.

**No fix was built.** Starting no slice while the ledger is sealing would make a repeated `backup seal` wait forever for its pass. Slices need their own copy of the spans, so that audits can run beside them. Undoing the fix of known-6 would be worse: a seal could end a ledger that cannot be restored.

**Test.** The expected failure `known_bug_request_has_its_audit_while_the_read_of_an_old_object_hangs`.
