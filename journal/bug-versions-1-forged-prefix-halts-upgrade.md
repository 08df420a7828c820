# versions-1: A forged trailer in an old segment's first page halts the upgraded ledger

Status: fixed

**Found by** the tester `versions`, a model. **Promises:** U3, F2. No release has it: the fix of [storage-3](bug-storage-3-forged-trailer-pays-twice.md) caused it.

**How it showed.** On 0.1.0, 128 refused transfers of a `pay` token formed a second valid trailer in a segment's first page. After a clean stop and the upgrade, every replica called
that segment corrupt. The ledger was `unavailable`, and 0.1.0 no longer started.

**Cause.** A segment without a manifest entry needed exactly one trailer that accounts for the bytes before it. A caller can own all bytes of a short prefix, and all replicas have the same file.

**Fix.** A trailer at the file's end takes precedence if every byte before it passes its checksum. Any other file with several trailers is still corrupt.

**Rejected,** by reasoning. Taking the last valid trailer would restore storage-3, because that needs only half of the bytes.
Decoding both candidates does not separate them, because a caller's rows can also form a page that decodes.

**Tests.** `intact_segment_opens_although_its_first_page_is_a_forged_segment` fails without the fix. The tester's script failed in two of two runs, and passed in one with the fix.

**Cost,** from reading the code. Older segments hold no secret, so a perfect forgery after the real end cannot be told from a real end after a forgery. That case was corrupt, and is now accepted.
It needs a caller who computes every byte of the segment, and a crash exactly at the forged end, either in an older release's last write or together with a lost manifest.
The case that this fixes needs no fault. A forged prefix in a segment that also has a torn end or a corrupt byte still needs a sibling's copy.
