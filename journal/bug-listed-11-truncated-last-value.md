# listed-11: An import stores a truncated last value

Status: open; no fix exists that keeps the imports that 0.5.0 documents

**Found by** a model that read the manual of 0.5.0. **Promises:** I1, I18.

**How it shows.** A CSV file loses its last bytes, within a `reference`, `code`, `memo` or limit. The total matches, so the import stores the reference 50 for `502`, with a warning.

**Cause.** RFC 4180 makes the last line break optional, and the total covers only amounts.

**The attempt.** `ad0a6e0c` refused every such row unless it was confirmed at the prompt, and stored no wrong value. It also refused complete files of scripts that write no final line break (reports-16), so `28b3a873` replaced it: see [import-confirmation](import-confirmation.md).

**Why no fix exists.** The truncated file equals, byte for byte, a complete one whose reference is 50. Both have the same total, and meet the same ledger. The manual of 0.5.0 says that the complete one is applied, so no rule can stop only the other.
The same holds for a zero-padded floor that is cut to `0`. An optional checksum would protect only those who could as well end the file with a line break.
Refusing both again means deleting `is_safe_prefix`, and breaks those scripts.

**Test.** The expected failure `known_bug_truncated_last_reference_is_not_stored`.
