# edges-2: An IPv6-only node is unreachable if `/etc/hosts` maps its own name to 127.0.1.1

Status: fixed

**Found by** the tester `edges`, a model acting as a tester. **Promise:** O3.

**How it showed.** With the line that Debian's installer writes, `bootstrap` got `Connection refused`. It is reports-4 by another route.

**Cause.** The node took that loopback address as a sign that its name has an IPv4 address.

**Fix.** If its own name resolves to a loopback address, another node's name decides. A cluster of one node has none, and needs `[::]` in its node file.

**Tests.** `test_node_whose_own_name_is_a_loopback_address_listens_like_its_peers`. The script passes.

**Cost.** One more lookup at such a start.

**Without the fix.** The test shows the bug on be566a7.
