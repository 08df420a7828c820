# reports-4: A node whose host name has only an IPv6 address is unreachable

Status: fixed

**Found by** the tester `reports`, a model acting as a tester. **Promise:** O3.

**How it shows.** A node's host name has only an IPv6 address: the node is unreachable.

**Cause.** `get_listen_ip` (`crates/cli/src/deployment/topology.rs`) returns `Ipv4Addr::UNSPECIFIED` for every name but `localhost`.

**Fix.** At its start, a node replaces `0.0.0.0` with `[::]` unless its own name has an IPv4 address. `[::]` covers both families, whatever the kernel's default is. This also mends existing node files, and those of `node add`.

**Failed attempt.** `init` first wrote `[::]` for every name. That opened the ports to IPv6 on deployments that have not asked for it, and broke scripts that edit `0.0.0.0` in node files, such as that of reports-1.

**Tests.** `test_node_whose_name_has_only_an_ipv6_address_is_reachable`. The script fails on be566a7 and passes now.

**Cost.** One lookup at each start.

**Without the fix.** The test shows the bug on be566a7.
