# feeds-3: An ID of more than 20 digits pays again after it loses its zeros

Status: fixed

**Found by** the tester `feeds`, a model acting as a tester. **Promise:** I3.

**How it showed.** A file whose IDs were padded to 21 or 27 digits was imported, and imported again without the zeros. Every row paid twice, with exit code 0.

**Cause.** The first fix of [known-10](bug-known-10-import-reason-spelling-truncation.md) looked up only widths of up to 20 digits.

**Fix.** It looks up every width through 255, the longest ID. The ledger stores only hashes of IDs, so nothing shows which widths were paid.

**Tests.** `respelled_id_is_found_in_any_row_and_in_another_case` has an ID of 255 digits. The tester's script fails without the fix, and passes with it.

**Cost.** Up to 254 lookups per new numeric ID. On five shared cores, the check of 500,000 such rows took 90 and 119 s in debug builds, and 0.8 s before in a release build. IDs with a prefix, UUIDs and rows that are already paid do not have this cost.
