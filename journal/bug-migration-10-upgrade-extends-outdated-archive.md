# migration-10: The upgrade extends an outdated copy of the archive

Status: fixed

**Found by** the tester `migration`, a model, on 0.5.0.

**How it showed.** A ledger of 0.4.0 was upgraded while an older copy of its archive was mounted. Nodes wrote heads and history to the copy, and then refused the real archive as outdated.

**Cause.** 0.5.0 recognizes a copy only by the last recorded head, and an upgraded ledger has none.

**Fix.** The first head of a ledger with recorded history needs each shard's last recorded block, in an object, a replacement or a loss declaration.
Until a head is recorded, nodes write no tail, point, checkpoint or repair. The progress markers of 0.4.0 were not used, because 0.2.0 has none, and they miss concurrent uploads.

**Cost.** The first start after the upgrade lists all history objects before it serves. If a shard's last object is really lost, it waits for `backup recreate`.

**Test.** `upgrade_does_not_extend_an_archive_that_lacks_a_shards_last_object`, with the archives of three releases.
