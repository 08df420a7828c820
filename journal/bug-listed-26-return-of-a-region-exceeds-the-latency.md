# listed-26: The return of a region exceeds 500 ms

Status: open

**Found by** the fault table, which a model ran on local processes.

**How it shows.** A lost region returns under load. In the load model with five rows at 60% of the capacity, the next 5 s have a p99 of 450 to 689 ms, and 8 of 12 runs exceed 500 ms.

**Cause.** Not traced. The returning replicas copy their blocks from the three rows that also execute.

**Test.** `known_bug_latency_of_five_rows_holds_while_a_region_returns`. Two passing tests bound that window by the latency of an outage.
