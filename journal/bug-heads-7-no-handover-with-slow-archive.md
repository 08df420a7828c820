# heads-7: With a slow archive, one node without it halts a restarted ledger

Status: fixed

**Found by** a model that attacked the fix of seals-2.

**How it shows.** All nodes restart. The leader cannot reach S3, and each request of the others takes 0.75 s. Nothing commits. With 0.3 s, the leader hands over.

**Cause.** A voter is a successor only if its probe's three requests took under 2 s together.

**Fix.** While the ledger awaits a head, a node reports a probe of any duration, with that duration. A leader whose attempts fail hands over to it at once.
One whose attempts only stall waits for five times that duration, because an attempt has up to three times a probe's requests. Otherwise equally slow nodes would pass the leadership on before any had written a head.

**Cost.** With probes of 1.2 to 2 s, a stalled leader hands over after up to 10 s instead of 6 s.

**Tests.** `test_restart_commits_beside_a_slow_archive_whichever_node_lacks_it`, and the scenario of that name.
