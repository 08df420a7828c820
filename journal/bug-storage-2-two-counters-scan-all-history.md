# storage-2: With IDs from two counters, each new payment searches every block of history

Status: not reached

**Found by** the tester `storage`, a model acting as a tester. **Promise:** B12, F20.

**How it shows.** Payment IDs come from two counters: each new payment searches every block of history.

**Suspected cause,** from reading the code. `RecentRanges::choose_window` (`crates/storage/src/history/dense_range.rs`) applies `MAX_OVERLAP_COUNT` only to the block's **median** ID.
The median belongs to counter 2 and is above all earlier ranges, so every block gets a dense range. But that range extends from counter 1's
current value to counter 2's, and so contains every future ID of counter 1.

`CandidateSearch::search_part` (`lookup.rs`) then probes every flushed block for each such ID. A block of up to 128 operations has no filter, so its page is
read and searched. The ranges are stored in the segments, so the cost stays after a restart.

**Test.** [`test_ids_from_two_counters_do_not_search_all_history`](../tests/known_bugs/test_storage.py), an expected failure.
