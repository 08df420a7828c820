# edges-7: With one of two name servers silent, every current read of a ClickHouse index gets 503

Status: fixed

**Found by** the tester `edges`, a model acting as a tester. **Promise:** X3.

**How it showed.** Each statement took 5 s, and the index advanced once in 40 s. It is reports-1 by another route, and be566a7 has it too.

**Cause.** ureq resolves the host before every request, also on a pooled connection.

**Fix.** It uses the transport's resolver.

**Tests.** `test_clickhouse_index_answers_while_one_of_two_name_servers_is_silent`, which depends on timing. The script passes.

**Cost.** While lookups are slow, each statement waits 100 ms.

**Without the fix.** The test shows the bug on be566a7.
