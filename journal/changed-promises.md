# Promises that 0.4.0 states more weakly than 0.3.0

The tester `manuals`, a model, compared the two manuals by reading. The [changelog](../CHANGELOG.md) has the details, and the upgrade steps.

| Kind | Promise | Change |
| --- | --- | --- |
| The cost of a fix | Reads | One with `min_block` needs a sequencer quorum. |
| | Recovery | It takes 0.5 to 5 s longer, and waits if a majority's data precedes the last recovery. A voter with a full or hung disk, or without a link to the leader, counts as down. |
| | Overload | Half of the capacity is admitted while a node recovers. A follower executes again only if it can keep up. |
| | HTTP | Every `PATCH` needs a key. An operation has at most 64 KiB. Unread replies are limited, and separate gateways are paced. An unverifiable token gets 503 only after the timeout. |
| | Settlements | A chain has at most 100 captures. A 404 does not resolve an earlier unanswered request. |
| | Imports | They reject more ambiguous files, need a temporary file, and can fail in an archive outage. |
| | The index | Reads wait for an audit at each start. An indexer exits if its store has extra rows. Plain HTTP works only on loopback. |
| | Backups | `backup create` reads the whole archive. A declaration needs every replica's report. A restored ledger is locked until its replay, which rejects discarded rows. |
| | Commands | An admin command that times out exits with 4. |
| A limit that the manual now names | Exactly once | One machine that computes wrongly can pay an old ID again. |
| | Balance scans | They must end within 5 minutes or 1,500 blocks. |
| | Indexers | Two that nothing else reaches take turns. |
| | `local start` | It does not start the nodes of `node add`. |
| An open bug | Latency beside faults | rounds-2, digests-4, runner-1, leads-5 and ties-1 |
| | An outvoted node exits | runner-2 |
| | Outdated archive copies are refused | known-1 |
| | A replay reproduces one ledger | backup-12 and lineages-2 |
| | Older index stores open | manuals-5 |
