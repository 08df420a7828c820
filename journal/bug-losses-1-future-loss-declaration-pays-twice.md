# losses-1: `archive declare-lost` accepts future blocks, so a restore pays their IDs twice

Status: fixed

**Found by** the `losses` tester, a model acting as a tester.

**How it showed.** A `--last-block` 100 blocks beyond the archived block was accepted. Twenty payments then committed in that range, and were archived
intact. After a restore their lookups returned 404, and unchanged retries doubled the payee's balance.

**Cause.** `declare_blocks_lost` bounded the range only by existing objects, and wrote an ID list for blocks that did not exist yet. `ChainWalker` skipped
a declared range without reading it, so the restored catalog took the range's IDs from that list alone. The command also never asked whether a node still had the blocks.

**Fix.** Three layers, of which each stops the double payment.

- With a profile, every holder of the shard must report the range as lost. `backup recreate --declare-lost` already had that rule, and both now share it.
- Without a profile, the range must end at a block that a later object or the newest restore point shows to have been recorded. A progress marker
  is no such evidence: it shows that the block exists, but an idle shard's next object would still start inside the range.
- The walk reads each link first, and uses a declaration only for one that is missing or corrupt. That also covers declarations that 0.3.0 accepted, and
  objects that a node repaired after the declaration.

The other places of the report follow from the first two: no ID list, and no `last_lost_block` of the uploader, can be beyond the recorded chain.
So the suspicion that a far `--last-block` stops all checkpoint uploads has no trigger left; the test declares a range of 1,000,000 blocks, and is refused.
The stop itself was confirmed only by reading `find_min_checkpoint_block`. An existing declaration of that kind must be deleted, as the upgrade steps say.

**Tests.** `only_recorded_blocks_that_are_lost_can_be_declared` (`cli`), and `walk_reads_the_intact_objects_of_a_declared_range` (`storage`). Both failed without the fix.

**Script.** It shows the bug on be566a7, and passes now, one run each. Its control is refused too, because the nodes still have those blocks.

**Cost.** With a profile, the command fails while a holder of the shard is down; its message names the way without a profile.
A walk through a declared range makes one failed read and one listing per gap.
