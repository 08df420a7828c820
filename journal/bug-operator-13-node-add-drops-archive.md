# operator-13: `node add` silently omits the archive, so replacing the machines ends all backups while `status` is `healthy`

Status: fixed

**Found by** the `operator` tester, a model acting as a tester.

**How it showed.** The node files had been moved to their hosts. Three new nodes got no `archive`, and once the old ones were removed, `status` was `healthy` and no alert had a sample.

**Cause.** `node add` read the setting only from the deployment directory. A node without it reported no archive status, whatever the sequencer had recorded.

**Fix.**

- `node add` takes the URL from the running nodes: the one that most of them use without an error. So a URL that was added or changed only on the hosts is copied too.
  It fails if the ledger has an archive and neither a node nor a node file names it.
- A node without the key reports an archive error, and the lag, if the sequencer has any archive position. So `status` is `degraded`, and the archive and backup alerts fire.

**Tests.** `new_node_gets_the_archive_of_the_running_nodes` and `ledger_that_had_an_archive_is_degraded_without_one` (`cli`). Both failed without the fix.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** A ledger cannot give up its archive and be `healthy`.
