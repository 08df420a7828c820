# simulator-1: Commits pause for over 500 ms when the sibling of a distant node fails

Status: not reached

**Found by** a simulator scenario, which the developers, who are models, ran.

**How it shows.** A node is far behind, and its sibling fails. The longest commit gap is 502 ms, and the limit is 500 ms.

**Suspected cause.** Not traced. The scenario has failed since the changes to the sequencer's recovery, such as replication-2. Earlier changes moved its gap between 394 and 569 ms.

**Test.** `known_bug_commits_continue_when_the_sibling_of_a_distant_node_fails`, an expected failure with unchanged limits, workload and seed. Its checks after the failing one do not run.
