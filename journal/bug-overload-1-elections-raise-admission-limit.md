# overload-1: Each election can raise the admission limit

Status: fixed

**Found by** the developer `overload`, a model, in the trace of `commit_rate_recovers_after_repeated_stalls`. **Promise:** F17.

**How it showed.** In the load model, three elections during an overload raised a node's limit 3.6-fold, to four times the cluster's capacity. A restarted node then accepted about 2 s of the cluster's work, and clients sent each payment 1.3 times.

**Cause.** A new leader took the inherited limit times all nodes for its budget. But lagging nodes get none of a budget, and a node with a backlog gets up to 1.6 even shares.

**Fix.** It counts only the nodes that serve, and takes a limit that binds for the largest share.

**Failed attempt.** The budget whose division gives the same limit at the current demands still rose by 1.6 when the demands shifted.

**Tests.** `elections_do_not_raise_the_limit_while_a_node_lags_and_demands_differ` in `admission.rs`, and the scenario above.

**Cost.** After an election in an overload, the limit can be 38% lower until the leader has measured the capacity.

**Without the fix.** The unit test fails.
