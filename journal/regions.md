# Regions, and the command that tests them

**Problem.** Rows in three regions already survived a region's loss, but nothing knew the regions. `init` could put three of five rows into one,
a caller chose its row at random, and `status` counted only machines. No command in the repository could delay traffic at the rates of a benchmark.

## The region belongs to the row

| Option, compared by reasoning | Result |
| --- | --- |
| A region in each node's record | It permits a row across regions, whose every round crosses them. Every check would first have to rule that out. |
| **A region per row** | Chosen. The topology still names it per node, and `init` derives the rows. |
| A limit on voters per region | Not needed. Five rows get one voter each, and three rows at most two of five, so the voters inherit the rows' placement. |
| Refuse two regions | Rejected. The operator would omit the names, and lose the `status` line that says that no region may fail. |
| Refuse a profile whose region has no rows | Rejected. Renaming or removing a region would then stop its callers at their next start. |

## The fault table

`tests/system/benchmark_faults.py` has the bounds of [Testing](../docs/testing.md#faults-across-regions). They were fixed before any change of flow control.

The kernel has no `netem`, and the Python relay of the system tests ends TCP at each hop. So each host is a network namespace with one TUN device,
and `delay_router` forwards their packets. It also drops them, which makes a crash silent, as a power loss is.

A window's p99 cannot be computed from each second's. So `bench` counts each second's outcomes above 500 ms, which decides the bound exactly.

The first runs were at `9d2eb123`, with `contended` at a fixed 100,000/s on 500,000 accounts, one run each on a busy machine. The other scenarios have not run yet.

| Scenario | Committed, % | Gap, ms | p99, ms | Maximum, ms | Late windows |
| --- | --- | --- | --- | --- | --- |
| No fault | 96.1 | 212 | 369 | 655 | 0 |
| Region 0; 1; 2 | 95.8; 96.0; 96.0 | 740; 733; 717 | 522; 481; 453 | 1,221; 1,188; 1,028 | 6; 1; 1 |
| Rolling restart | 95.9 | 836 | 512 | 1,237 | 1 |
| Emptied node | 96.0 | 249 | 395 | 799 | 0 |
