# feeds-3: An ID of more than 20 digits pays again after it loses its zeros

Status: fixed

**Found by** the tester `feeds`, a model acting as a tester. **Promise:** I3.

**How it showed.** A file whose IDs were padded to 21 or 27 digits was imported, and imported again without the zeros. Every row paid twice, with exit code 0.

**Cause.** The first fix of [known-10](bug-known-10-import-reason-spelling-truncation.md) looked up only widths of up to 20 digits.

**Fix.** It looks up every width through 255, the longest ID. In a large file it does so for a sample; known-10 has what that misses.

**Tests.** `respelled_id_is_found_in_any_row_and_in_another_case` has an ID of 255 digits. The tester's script fails without the fix, and passes with it.

**Cost.** Up to about 2 million lookups per file with numeric IDs, and 65,000 more than before per 262,144 payments. Each width that is found adds one per row.

It also costs availability (a lead of the tester `lineages`, a model; checked by reading, not reproduced). Each spelling is a random 128-bit ID, of which about one in 3 million per day of deleted history needs the archive.
That is about 0.7 reads per such day for 8,000 new numeric IDs, against 0.003 in 0.3.0. So an archive outage can now fail the check of an import that 0.3.0 ran. The import then applies nothing.

**Without the fix.** The test fails with widths of up to 20 digits.
