# edges-3: `export balances` and `audit` fail while a down node's name gets no DNS answer

Status: fixed

**Found by** the tester `edges`, a model acting as a tester. **Promise:** I10, O10, C7.

**How it showed.** A lookup of the name took 20 s to fail, and both commands ended with an unreadable block. No release has it: the fix of reports-1 caused it.

**Cause.** Every request to that node waited for a new lookup, and the other nodes' pins were renewed only after all had answered.

**Fix.** Each node's pins are renewed on their own, from the start. A request waits only for the process's first lookup of a name.

**Tests.** `test_export_finishes_while_the_name_of_a_stopped_node_gets_no_answer`. The script passes, also with `--silent-server`.

**Cost.** Such a command still waits for one lookup, because a slow name may be that of a running node.

**Without the fix.** The test's export ends with an unreadable block.
