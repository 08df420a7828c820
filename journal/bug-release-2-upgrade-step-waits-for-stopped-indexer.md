# release-2: A step of the upgrade never ends with an indexer

Status: fixed

**Found by** the tester `release` of 0.6.0, a model.

**How it showed.** The manual's upgrade stops all indexers, and started them once `status` is `healthy`. A stopped indexer keeps it `degraded`, so a script that follows those steps waited forever.

**Fix.** The step waits until every node is `serving`. The status is right, so no code changed, and no test covers the sentence.
