# stress-5: A 10 s burst above the network's capacity leaves a congestion that persists without any client

Status: not reached

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17, F1, B7.

**How it shows.** A burst of 10 s exceeds the network's capacity: the congestion persists without any client.

**Suspected cause,** from reading the code.

1. The send queue of a peer holds 32 MiB, whatever the time that takes (`crates/server/src/peers/mod.rs`, `MAX_QUEUE_BYTES`). `MAX_FRAME_AGE` applies only at a reconnect.
   Here two full queues take over 5 s, which exceeds the ID window of 3.2 s.
2. Empty blocks keep being cut, so an entry has expired when it is certified. Its block skips it, and `Streams::publish_decisions` (`crates/node/src/replica/streams.rs`)
   queues its parts again, without a limit and although the connection has closed. `mergeledger_skipped_entries_total` keeps rising by about 10/s.
3. The guard against this in `Streams::append_batches` needs over 64 MiB in one stream. The 60 streams share a link, so it does not fire.
4. `StreamWriter::retransmit_entries` (`crates/node/src/ingest/stream_writer.rs`) resends the oldest entry of each stream at least every 960 ms, although its copy is still queued.
   `Replies::append_parts` merges requeued parts into entries of up to 1 MiB, so 60 streams can offer 60 MiB/s per sibling. That keeps the queues full.
5. The admission limit was 2M to 3M payments/s per node during the burst. `LoadMeter::record_finished_block` measures only the time after the cut, and so not the replication.

**Test.** [`test_congestion_ends_after_a_burst`](../tests/known_bugs/test_overload.py), an expected failure.
