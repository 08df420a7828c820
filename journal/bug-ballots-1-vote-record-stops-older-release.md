# ballots-1: An upgraded node writes log records that 0.3.0 cannot decode

Status: fixed

**Found by** the tester `ballots`, a model. **Promise:** U4. No release has it: the fix of runner-2 caused it.

**How it showed.** One row was upgraded, and then started with 0.3.0 again, under rules version 3. It exited at an undecodable log record, although both builds name disk format 2. No file changed.

**Cause.** The record with a vote was written under any rules version.

**Fix.** It is written only from rules version 4 on, under which 0.3.0 cannot run anyway.

**Tests.** `log_has_no_vote_record_before_rules_version_4` fails without the fix. The tester's script passes, in one run.

**Cost.** Before rules version 4, a restart still ends a replica's vote until its next comparison.
