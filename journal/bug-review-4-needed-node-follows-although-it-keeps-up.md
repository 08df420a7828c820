# review-4: A node that a majority needs follows, although it can execute every block

Status: fixed

**Found by** the developer `review`, a model, from the check that `5225754` had removed. **Promises:** B10, F9.

**How it showed.** In the simulator, a node has a job delay of 60 ms, and its sibling fails. Within 5 s it followed in all 8 seeds, so one replica executed and no digest
checked it ([known-4](bug-known-4-follower-votes-unchecked.md)). At 50 ms, 2 seeds did so.

**Wrong guess.** That delay had been taken for the threshold at which either result is correct. With substitution disabled, the node stays within 2 blocks of the cut at 60 ms,
and payments take under 200 ms. It falls behind from 65 ms on.

**Cause.** One median of five blocks above a control period marked a node as limiting, for as long as it was slow. Such a node's blocks take three or four jobs, or 183 to 244 ms.

**Fix.** An executor is limiting only above 1.3 control periods (`sequencer/src/routes.rs`). That also applies to a new follower, whose samples are still those of its execution.
A follower's own estimate keeps its threshold.

**Failed attempt.** With 1.5 periods, a node with a delay of 90 ms went on executing in one seed, although it cannot keep up.

**Tests.** `slow_node_executes_again_when_its_sibling_fails` and `one_of_two_slow_siblings_executes_and_both_survive_the_third` check the routes exactly again, now throughout 10 s.
The old rule gave other routes in every seed of the first.

**Cost.** A needed executor whose blocks take 1 to 1.3 periods can slow the ledger by that factor. This was not run on real processes.
