# reports-4: A node whose host name has only an IPv6 address is unreachable

Status: not reached

**Found by** the tester `reports`, a model acting as a tester. **Promise:** O3.

**How it shows.** A node's host name has only an IPv6 address: the node is unreachable.

**Suspected cause,** from reading the code. `get_listen_ip` (`crates/cli/src/deployment/topology.rs`) returns `Ipv4Addr::UNSPECIFIED` for every name but `localhost`.

**Test.** [`test_node_whose_name_has_only_an_ipv6_address_is_reachable`](../tests/known_bugs/test_deployment.py), an expected failure.
