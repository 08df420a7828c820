# window-2: Saturated links pause commits for over 2 s

Status: open

**Found by** `test_saturated_links_of_12_nodes`, which passed before [the one window](one-controller.md).

**How it shows.** Twelve nodes have links for 100,000 payments/s, and are offered twice that. They commit 25,000 to 44,000/s, against 42,000/s under the earlier controllers.
The longest gap between commits was 1.5 to 2.5 s, and the bound is 2 s. Memory stays flat, and the cluster is healthy 1 s after the load.

**Likely cause,** not traced in a failing run. A client that changes nodes brings an initial credit, which on these links is several periods of cost. Its entries then delay the rounds.

**Test.** That test is a strict expected failure. The gap alone would pass by chance, so it also requires 90% of the links' capacity. A gap over 4 s, or any other violation, fails the run.
