# simulator-1: Commits pause for over 500 ms when the sibling of a distant node fails

Status: fixed

**Found by** a simulator scenario, which the developers, who are models, ran. **Promise:** F6.

**How it showed.** A node resumes after 20 s, and its sibling fails a second later. The longest commit gap was 502 ms against a limit of 500 ms, and
some payments took 1.7 s. Unrelated changes had moved the gap between 394 and 569 ms.

**Cause.** The entries of the pause reach the node before the cuts that show how far behind it is. It queued them up to the log's limit, and wrote them in one job of 1.35 s.
Meanwhile it dropped the new entries, for which its vote was needed. The surviving writer certified nothing for 550 ms, and one cut then took three blocks' worth of entries.
That block took 400 ms. The watermark fell behind, the admission window shrank, and the clients' backlog made a second such block.

**Fix.** A node without recent cuts logs its siblings' entries only while its log queue is below a sixteenth of the limit (`can_log_entries`). It fetches the others with their blocks.

**Test.** `commits_continue_when_the_sibling_of_a_distant_node_fails`, with unchanged limits, workload and seed. Its bound for p99 is 1 s, as before `f2d35c0`.
Single runs of the load model, with the kill a second after the pause:

| Pause | 10 s | 15 s | 19 s | 20 s | 21 s | 30 s | 45 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Longest gap in ms | 262 | 343 | 290 | 258 | 270 | 421 | 443 |
| p99 in ms | 462 | 539 | 528 | 496 | 531 | 879 | 1,113 |

**Cost.** After a pause of over 1.4 s, entries beyond 16 MiB cross the network a second time.

**Wrong guess.** The changes to the sequencer's recovery only moved the timing. No election occurs in the scenario.

**Without the fix.** The scenario fails with a gap of 529 ms, and a p99 of 2.2 s.
