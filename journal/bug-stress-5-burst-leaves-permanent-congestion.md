# stress-5: A 10 s burst above the network's capacity leaves a congestion that persists without any client

Status: fixed

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17, F1, B7.

**How it shows.** A burst of 10 s exceeds the network's capacity: the congestion persists without any client.

**Cause.** A node did not know what its send queues held: up to 32 MiB per peer, or 5 s of these links. It appended every admitted batch at once, and resent the
oldest entry of each of 60 streams on a timeout. Entries waited for longer than the ID window, so their block skipped them, and the writer appended them again, without a limit.

**Fix.** The driver reports each link's backlog before every poll (`node/src/links.rs`). The kernel holds little unsent data per connection, so that this is most of the backlog.

- Each link has a window. It halves when a frame has waited for 100 ms, and doubles when a full window has drained.
- A writer appends only what the links to a majority can take. The rest stays in the intake, where its ID check is renewed, and counts against the admission window.
- The retransmit timeout starts when the copy has left the queue.
- A link with over 400 ms of backlog gets no entries and no effects. An omitted entry is sent later only if it still lacks a majority.
- Sequencer messages, votes and requests overtake the backlog.
- A part that four blocks have skipped is rejected. No test covers this limit alone.

No message or format changed.

**Rejected.** Waiting for the links to all siblings would let one slow link limit the ledger.

**Cost.** In an overload, the two siblings with the faster connections set the pace, and the third node falls behind until the load ends. Peak throughput was not measured again.

**Tests.** `congestion_of_entries_ends_after_a_burst` limits the simulator's links. Without the backlog reports it fails, with 269,000 instead of 664,000 commits/s and a gap of 2.2 s.
`send_queue.rs` tests the priority and the backlog.

**Script.** On be566a7, a node was still not ready 90 s after the burst. With the fix, all were ready at the first check, after 10 s, with no skipped entry and no dropped frame in that time.

**What remains.** `tests/system/test_saturation.py` offers 200,000 payments/s for 60 s to links that carry half of that. The longest commit gap was 2.5 s on 3 nodes, and 8.3 s on 12.
On such slow links, the kernel's 64 KiB per connection hid much of the backlog. It now holds 16 KiB, repeated subscriptions back off, and a saturated node waits longer before it fetches an entry.
Two runs on a heavily loaded machine then had gaps of 1.1 and 2.5 s on 3 nodes, and 2.2 and 2.6 s on 12, against a bound of 2 s. They committed 44,000 to 66,000/s,
and were healthy within about 1 s of the load's end. [admission-2](bug-admission-2-saturation-exceeds-the-gap-bound.md) has the cause and the fix.
