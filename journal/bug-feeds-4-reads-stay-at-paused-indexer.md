# feeds-4: Reads that wait for a paused indexer block a gateway after the takeover

Status: fixed

**Found by** the tester `feeds`, a model. **Promise:** X9.

**How it showed.** Five reads of 10,000 entries waited at a paused indexer. They held the gateway's page budget for 40 s, so it gave 429 for 20 s after the second indexer had registered.

**Cause.** `IndexClient` looked for a new address only after its request had failed.

**Fix.** A waiting read checks the configuration every second, and moves to the new indexer.

**Tests.** `read_that_waits_for_a_paused_indexer_moves_to_its_successor` times out without the fix. In the tester's script, the gateway answers 0.4 s after the takeover.

**Cost.** One barrier per second for each read that has waited that long.
