# onset-1: A command is answered before its node has the new configuration

Status: fixed

**Found by** a model that tested 0.6.0. It is also in 0.5.0.

**How it showed.** Two of three nodes of a ledger with an archive crashed and restarted, while the third had a command queued. `node add` then exited with 1 and wrote no node file, although the node was added.
By reading, `token revoke` waited for the voters to have the version before the revocation.

**Cause.** A node gets no update while the ledger awaits a head, but answered the command from the sequencer's state. The response announced the old version, so the client kept the old configuration.

**Fix.** A successful command's answer waits for an update with its version. The declarations that end an outage are answered at once, and so is a command of a ledger that has ended.

**Cost.** The answer waits for the head, or the command times out although it has taken effect.

**The read after a change.** `node add`, `cluster set` and `row set-regions` read the configuration after their change, and exited with 1 if that read timed out.
They now exit with 4, and say that the change has taken effect. A repeat completes each.

**Tests.** `command_is_answered_only_by_a_node_whose_configuration_has_it`, and `applied_change_whose_result_is_not_read_exits_with_4`, whose proxy drops every response after the confirmation.
