# listed-20: Nodes of the supplied systemd unit miss a renewal

Status: fixed

**Found by** a model that read the manual of 0.5.0.

**How it shows.** Certificates are renewed without a restart. The nodes keep the old ones, and disconnect at their expiry.

**Cause.** `LoadCredential` gives the node a copy of its file, made at the start.

**Fix.** The node reads `/etc/mergeledger/node.toml` itself. The unit gives that file to the service's user before each start, so an existing installation keeps working.

**Cost.** The service's user owns the file. `ProtectSystem` keeps the node from writing it.

**Test.** `test_node_of_the_systemd_unit_loads_a_renewed_file` runs the unit's commands as that user. The unit has not run under systemd.
