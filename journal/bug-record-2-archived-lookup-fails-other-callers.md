# record-2: In an archive outage, one caller's lookup of an archived ID fails other callers' refunds and lookups

Status: not reached

**Found by** the tester `record`, a model acting as a tester. **Promise:** A6.

**How it shows.** One caller looks up an archived ID during an archive outage: other callers' refunds and lookups fail.

**Suspected cause,** from reading the code. `Call::stage_key` (`crates/client/src/core/reads.rs`) puts the keys of all calls with the same shard and block selector into one `FindPayments` query,
whatever their caller. The node answers a query only when every key is resolved (`answer_query` in `crates/node/src/replica/queries.rs`), and its
`ArchiveRead` response has no indices. On `ArchiveReadState::Failed`, `Session::handle_archive_state` (`core/session.rs`) postpones and repeats the whole query.
So every call that shares a query with one archived ID times out. Batches have per-index archive states and `retain_pending_operations`; reads have neither.

**Test.** [`test_lookup_of_an_archived_id_does_not_fail_other_callers`](../tests/known_bugs/test_gateway.py), an expected failure.
