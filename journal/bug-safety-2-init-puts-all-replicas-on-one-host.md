# safety-2: Without zones, `init` puts all replicas of a shard on one host

Status: fixed

**Found by** the tester `safety`, a model, in 0.4.0.

**How it showed.** Three hosts with three nodes each, listed host by host, each got rows 0, 1 and 2. `status` was `healthy`, and the loss of one host destroyed a shard, in three of three runs. By default there was no archive either.

**Cause.** Nodes were assigned to rows in turn, whatever their host.

**Fix.** Hosts are assigned to rows, the largest first. `init` and `node add` refuse a host in two rows, and `status` is `degraded` for an older cluster that has one.
A loopback host is split only if there are fewer hosts than rows. A ledger without replication or without an archive needs `row_count = 1` or `archive = "none"`.

**Rejected, without an implementation.** Resolving names: `init` often runs before they exist, or outside their network. So two names of one machine pass.

**Cost.** Every topology file needs one more line. Hosts with unequal node counts can give unequal rows.

**Tests.** `all_nodes_of_a_host_are_in_one_row`, `archive_is_required_and_may_be_none` and `added_node_joins_the_row_of_its_host`.
