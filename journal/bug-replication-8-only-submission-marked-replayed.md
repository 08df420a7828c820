# replication-8: The only submission of an ID is answered with `replayed: true`

Status: fixed

**Found by** the tester `replication`, a model acting as a tester. **Promise:** L12.

**How it shows.** A node misses a cut while its sibling restarts: the only submission of an ID is answered with `replayed: true`.

**Cause.** The feed omits a cut that the watermark has passed before the node receives it, so the writer took its entry for uncut. At the next epoch it appended the batch again,
and the copy found the outcome of the first. The client had sent it once, and so reported a replay.

**Fix.** The node records the newest omitted block. At an epoch change, it rejects an entry that an omitted cut may contain, as `Unavailable`, instead of appending it again
(`Replies::take_uncut_parts`). The client resends it, and then knows that the outcome may be its own.

**Cost.** One more round trip in that case.

**Test.** `only_submission_of_an_id_is_not_marked_as_replayed`, a simulator scenario that fails without the fix.

**Script.** be566a7 showed the bug in its second attempt, and the fix in none of 30.
