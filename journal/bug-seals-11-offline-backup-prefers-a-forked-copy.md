# seals-11: A backup of stopped nodes prefers the directory of a forked copy

Status: fixed. Found by the tester `seals`, a model.

**How it showed.** `backup create --data-directory` got two real directories, and one of a copy that had run separately. It exited with 0, and the backup had the copy's payment instead of the real one.

**Cause.** It compared only lineages, which copies share, and took the most recent log and the replica with the highest block.

**Fix.** It refuses, and names the directories, in these cases:

- The chosen log's ancestry excludes a position that another directory knows to be committed.
- A majority of the log's voters took part in its generation, but their directories have no trace of it. A minority of such directories no longer counts towards the quorum.
- Two replicas of a shard have different effects at their last common block.
- The log has ended as superseded.

**What remains.** Directories that all come from one copy look like the real ones.

**Tests.** `directory_of_a_forked_copy_is_refused` and `directory_of_a_fenced_cluster_is_refused`.
