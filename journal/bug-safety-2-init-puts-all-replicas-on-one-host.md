# safety-2: Without zones, `init` puts all replicas of a shard on one host

Status: fixed, except beside a stopped node, and for containers

**Found by** the tester `safety`, a model, in 0.4.0.

**How it showed.** Three hosts with three nodes each, listed host by host, each got rows 0, 1 and 2. `status` was `healthy`, and the loss of one host destroyed a shard, in three of three runs. By default there was no archive either.

**Cause.** Nodes were assigned to rows in turn, whatever their host.

**Fix.** Hosts are assigned to rows, the largest first. `init` and `node add` refuse a host in two rows, and `status` is `degraded` for an older cluster that has one.
A loopback host is split only if there are fewer hosts than rows. A ledger without replication or without an archive needs `row_count = 1` or `archive = "none"`.

**Rejected, without an implementation.** Resolving names: `init` often runs before they exist, or outside their network.

**Cost.** Every topology file needs one more line. Hosts with unequal node counts can give unequal rows.

**Tests.** `all_nodes_of_a_host_are_in_one_row`, `archive_is_required_and_may_be_none` and `added_node_joins_the_row_of_its_host`.

## Two names of one machine

They passed `init`, and `status` was `healthy`. A model found that by reading the code.

**Fix.** A node's status has a `machine_id`: the kernel's host name and boot ID, and the network namespace. `bootstrap` refuses to found or restore a ledger in which two rows share one, and `status` is `degraded` for a running cluster.
An added node with an empty directory asks the other rows' nodes for their status, and exits if one has its ID.
A node that listens on a loopback address reports none. The host name is included because virtual machines that resume from one memory snapshot share a boot ID.

**Cost.** Three reads of `/proc` per start, and about 80 bytes per status. The first start of an added node waits up to 5 s for unreachable nodes.

**Tests.** `test_bootstrap_refuses_two_names_of_one_machine_in_different_rows`, `test_added_node_exits_on_the_machine_of_another_row` and `machine_with_two_names_degrades_the_cluster_only_if_its_rows_differ`.

**Still open.**

- If the machine's other node is down at the added node's first start or was added later, or a data directory is moved, only `status` reports it. **A fix exists, and was too large for this round:** a registration carries the machine ID, and the sequencer
  moves no replica and no vote to a node that shares one with another row. The expected failure is `test_added_node_gets_no_replica_on_the_machine_of_a_stopped_node_of_another_row`.
- Containers with their own network namespace or host name count as machines. The boot ID alone would detect them, but would also refuse every trial cluster in containers, and so needs a waiver.
- Virtual machines on one physical host have no fix. A guest sees the same values whether or not its hypervisor runs the other guest.
