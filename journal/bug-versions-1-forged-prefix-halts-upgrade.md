# versions-1: A forged trailer in an old segment's first page halts the upgraded ledger

Status: partly fixed

**Found by** the tester `versions`, a model. **Promises:** U3, F2. No release has it: the fix of [storage-3](bug-storage-3-forged-trailer-pays-twice.md) caused it.

**How it showed.** On 0.1.0, 128 refused transfers of a `pay` token formed a second valid trailer in a segment's first page. After a clean stop and the upgrade, every replica called
that segment corrupt. The ledger was `unavailable`, and 0.1.0 no longer started. The same happened from 0.3.0 with all nodes stopped. A row at a time, siblings repaired the segment.

**Cause.** A segment without a manifest entry needed exactly one trailer that accounts for half of the bytes before it. A caller can own all bytes of a short prefix, and all replicas have the same file.

**Fix.** If every byte before the last valid trailer passes its checksum, an earlier trailer of the writer would have only intact blocks that decode. Any other earlier trailer is discarded. This never discards the real one.

**Failed attempt.** The first fix let an intact last trailer win in every case. The tester pointed out that a caller can compute a segment's bytes from the feed, and predict where an append tears.
A forgery after the real end could then pay twice, so that rule was replaced. It also still halted if the file had a torn end.

**Tests.** `segment_opens_although_its_first_page_is_an_invalid_forged_segment`, whose first case fails without the fix, and `forged_prefix_never_replaces_a_corrupt_segment`.
The tester's script passes from 0.1.0, and with `--torn` from 0.3.0, once each.

**Cost.** A forged prefix is decoded once.

**What remained in 0.4.0.** A prefix that is a wholly valid segment still makes the file ambiguous: `known_bug_valid_forged_prefix_makes_an_older_segment_ambiguous`. So does any forged prefix in a file with a corrupt byte.
Nothing is deleted, and no ID becomes new. An older segment holds no secret, so its bytes cannot tell a forgery before the real end from one after it.
Not tried: stricter checks of the prefix, such as the exact length of each page. They would make the forgery harder, but not impossible.
Nor was a comparison with the next segment's first digest, which the newest segment lacks. By reading, a forged trailer in a torn append can make the file ambiguous too.

**Second fix.** [Names record the ends](file-ends.md), so only the migration searches. It requires that blocks are exactly the writer's encoding, and prefers an intact trailer at the end of the file
unless a kill can have left it there. That entry has the cost, and the cases that stay ambiguous.
`older_segment_opens_although_its_first_page_is_a_forged_segment` replaces the expected failure, and `older_segment_opens_although_its_first_page_is_an_exact_forgery` adds a stronger forgery.

**What remains.** An exact forgery and a torn append in one segment of 0.3.0 or earlier leave it ambiguous. No ID becomes new, but the ledger halts if no replica has an unambiguous copy.
`known_bug_older_segment_with_an_exact_forgery_and_a_torn_append_does_not_open` shows it.
