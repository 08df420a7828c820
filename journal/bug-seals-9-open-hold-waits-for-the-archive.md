# seals-9: A new capture or void of an open hold waits for the archive

Status: fixed

**Found by** the tester `seals` of 0.5.0, which is a model.

**How it showed.** An open hold had one capture in locally deleted history. During an archive outage, a capture and a void with new keys were `unknown`, and the funds stayed held.

**Cause.** The index knew only the family, so each new key had to read the blocks of all earlier settlements. After the loss of such a block, no new key got an outcome.

**Fix.** The index has [each settlement's own ID](bug-rules-1-large-family-halts-ledger.md). An operator's saved IDs do not name parents, so they also get an entry for an unknown
parent of the family, which only the search for a state or a list matches. Keeping the keys with each open hold was rejected: refusals have no bound.

**What remains.** The index entries that 0.5.0 wrote still name only the family. So a hold that got a settlement before the upgrade can need the archive until it closes, at most 30 days later.

**Tests.** `test_new_key_of_an_open_hold_commits_during_an_archive_outage`, `new_key_and_local_last_commit_need_no_archive`, `lost_object_blocks_only_its_keys_and_the_states_that_it_may_have`.
