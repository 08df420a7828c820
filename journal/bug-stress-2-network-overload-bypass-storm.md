# stress-2: With several nodes per row, a network overload causes a storm of resent rounds

Status: fixed

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17, B13.

**How it shows.** The network is overloaded, with several nodes per row: resent rounds collapse the commit rate.

**Cause.** A node subscribes to a late source again at least every 270 ms. The provider answered each subscription with all retained rounds of up to three blocks, although they were
still in its send queue. With one worker, Raft messages waited behind those copies.

**Fix.** A provider omits the rounds whose push or earlier answer is still queued for that subscriber (`Publisher::handle_subscription`). Raft messages overtake the backlog, and entries
no longer fill the links ([stress-5](bug-stress-5-burst-leaves-permanent-congestion.md)).

**Cost.** A subscription for further destinations waits for its next repeat if an earlier answer is queued. Each other row may still send one copy of a late round.

**Test.** `congestion_of_rounds_ends_after_a_burst`. Without the backlog reports it fails, with 161,000 instead of 616,000 commits/s and a gap of 5.4 s.

**Script.** Under the overload, be566a7 committed 76,000/s, and a `mint` afterwards took 40 s. The fix committed 248,000/s, and the `mint` took 2 s. Clients' resends took
another 130,000/s of the links in that run.
