# money-2: A followed export waits forever after a restore on the same addresses

Status: fixed

**Found by** the tester `money`, a model acting as a tester. **Promise:** I13.

**How it showed.** The export only logged that it kept waiting, so the restored ledger had no saved feed.

**Cause.** The fix of callers-3 waits through every timeout, and a connected client takes a failed handshake for a disconnect.

**Fix.** After each timeout, the export connects anew, and ends if that finds another cluster or lineage. `Client::connect` gives `Incompatible` instead of `NoSeedReachable` if every seed has another lineage.

**Tests.** `followed_export_ends_when_its_seed_belongs_to_another_cluster`. The tester's script fails before the fix and passes now.

**Cost.** One connection attempt per timeout.

**Without the fix.** The test's export does not end within 120 s.
