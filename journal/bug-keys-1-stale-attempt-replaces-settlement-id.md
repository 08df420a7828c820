# keys-1: A committed settlement gets another settlement's ID

Status: fixed

**Found by** the tester `keys`, a model, in the fix of [tenants-1](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md). No release has it.

**How it showed.** Other keys occupied two IDs of a capture's probe sequence, one of them concurrently, and a node paused for under a second. The capture's result had the `settlement_id` of another key's capture, so a refund of that ID hit the wrong one. Nothing paid twice.

**Cause.** A node announces a settlement's ID before its outcome, and an unused ID is only a proposal. The client kept the last announcement of any attempt, and the paused node's came from an old block.

**Fix.** The client keeps the announcements per attempt, and takes those of the attempt that delivers the outcome. Ignoring abandoned attempts would not do: their outcomes count, and a newer attempt can be the lagging one.

**Cost.** An empty map per batch.

**Test.** `stored_id_is_that_of_the_attempt_that_delivers_the_outcome`. The tester's script showed the bug in three of three runs, and in none of three with the fix.
