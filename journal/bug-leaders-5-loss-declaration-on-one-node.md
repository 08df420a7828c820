# leaders-5: A confirmed `node declare-lost` ends with the process that accepted it

Status: fixed

**Found by** the tester `leaders`, a model, in one run with random faults. **Promise:** F10.

**How it showed.** Five voters were killed, and three started again. `node declare-lost` exited with 0 for both others, but the ledger still waited for the
first. With two of the three restarted between the commands, that happened in 3 of 6 runs, and without the restarts in 0 of 2. No data was lost.

**Cause.** Without a leader, a declaration is only in the memory of the node that the client happened to select. The coordinator reads it from that
node's probe responses, so it ended with that process.

**Fix.** After the first acceptance, `Client::administer` sends a copy of the request to each voter that answers and has no leader. Each checks the
certificate and expires its copy as before. Nodes do not pass declarations on or store them, because one could then outlive its outage, and let a
later recovery omit a voter that has returned.

**Left.** A declaration still ends if every node that has it restarts before the recovery. A voter that does not accept its copy within 2 s gets no
second one. `status` then names the node again, and the operator repeats the command.

**Tests.** `loss_declaration_survives_the_restart_of_the_node_that_accepted_it` fails without the fix. The case above resumes in 6 of 6 runs.

**Cost.** The command also asks every node for its status, so a silent node delays it by the timeout of 2 s.
