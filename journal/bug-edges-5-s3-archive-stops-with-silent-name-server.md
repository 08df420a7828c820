# edges-5: With one of two name servers silent, nothing connects to an S3 archive

Status: fixed

**Found by** the tester `edges`, a model acting as a tester. **Promise:** K1.

**How it showed.** The archive fell behind without end, and `backup list` failed. It is reports-1 by another route, and be566a7 has it too.

**Cause.** The connect timeout of 5 s included the lookup, and no result was kept.

**Fix.** The S3 client uses the transport's resolver. I first took the ClickHouse client for unaffected, which was [wrong](bug-edges-7-clickhouse-lookup-per-statement.md).

**Tests.** `test_s3_client_connects_while_one_of_two_name_servers_is_silent`.

**Cost.** None.

**Without the fix.** The test shows the bug on be566a7.
