# record-2: In an archive outage, one caller's lookup of an archived ID fails other callers' refunds and lookups

Status: fixed

**Found by** the tester `record`, a model acting as a tester. **Promise:** A6.

**How it shows.** One caller looks up an archived ID during an archive outage: other callers' refunds and lookups fail.

**Cause.** `Call::stage_key` (`crates/client/src/core/reads.rs`) puts the keys of all calls with the same shard and block selector into one `FindPayments` query,
whatever their caller. The node answers a query only when every key is resolved (`answer_query` in `crates/node/src/replica/queries.rs`), and its
`ArchiveRead` response has no indices. On `ArchiveReadState::Failed`, `Session::handle_archive_state` (`core/session.rs`) postpones and repeats the whole query.
So every call that shares a query with one archived ID times out. Batches have per-index archive states and `retain_pending_operations`; reads have neither.

**Fix.** When a node reports that a shared lookup needs the archive, or rejects it as `Unavailable` (as for a corrupt section), the client
replaces it with one query per call (`Dispatcher::split_lookup`). The protocol is unchanged, so this works with old nodes too.

**Tests.** `lookup_of_an_unreadable_id_fails_alone`, for a failed read, a hanging read and a rejection, and `test_lookup_of_an_archived_id_does_not_fail_other_callers`.

**Runs.** `reproduce`, once each: 32 of 400 refunds got 503 on 0.3.0, and none now, with at most 0.31 s.

**Cost.** Concurrent lookups of archived IDs no longer share a query, and the node also runs the replaced one. Not measured.

**Without the fix.** The client's test fails if lookups are not split.
