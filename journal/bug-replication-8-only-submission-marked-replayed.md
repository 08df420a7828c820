# replication-8: The only submission of an ID is answered with `replayed: true`

Status: not reached

**Found by** the tester `replication`, a model acting as a tester. **Promise:** L12.

**How it shows.** A node misses a cut while its sibling restarts: the only submission of an ID is answered with `replayed: true`.

**Suspected cause,** from reading the code. `FeedUpdate::cuts` omits a cut that the watermark passed before the node received it, so
`Replica::handle_feed_update` (`crates/node/src/replica/mod.rs`) does not call `Replies::mark_cut` for its entries. At the epoch change,
`Streams::update_epoch` (`replica/streams.rs`) queues those parts again through `take_uncut_parts`. The next ID check or block finds their own outcome, and returns
`OperationResult::Replayed`. The client hides that mark only after its own resend (`is_earlier_submission`,
`crates/client/src/core/task.rs`), and it sent the batch once.

**Test.** [`test_only_submission_of_an_id_is_not_marked_as_replayed`](../tests/known_bugs/test_sequencer.py), an expected failure.
