# The full size, with an archive

**Question.** On twenty machines in three regions with an S3 archive, does `national` stay verified through power losses of two siblings and of all nodes, a region's loss, and a restore?
No run at that size has had an archive. One machine cannot answer it: five copies of 40M accounts and their generators exceed its cores, and it has no real power loss.

**Answer.** Yes, in one run of `069100bb`, at 400,000 writes/s. That is a fifth of the brief's rate: the store's 24 GB permitted no more.

Twenty four-core VMs formed five rows (2, 2 and 1 per region; round trips of 10, 30 and 35 ms), with 60 shards and `local_history_mib = 4096`. Four eight-core generators and one eight-core MinIO server with TLS were in the second region.
Traffic was tunnelled on the machines' own cores. The hosts took 3.8% of the nodes' CPU time during the load (up to 11% of one), and 4.7% during the restore (up to 27%).

```sh
mergeledger bench --workload national --accounts 40M --rate 400k --duration 170s --timeout 240s --seed 4402 --generator-count 4 --generator-index INDEX
```

| Second | Fault | Worst second: committed; p99; slowest |
| --- | --- | --- |
| 8 to 20 | Power loss of two siblings, the leader and another voter | 376,000; 631; 692 ms |
| 60 to 85 | The first region, with two rows, is cut off | 337,000; 954; 1,036 ms |
| 85 | It returns | 204,000; 950; 1,036 ms |
| 123 | Power loss of all nodes, which start about 2 s later | No commit for 17.9 s; the backlog ended 8 s after that |

`bench` found no violation in 63.6M writes, and none was unknown. During the halt, the generators left 3.1M writes unsent, and 7.3M of 123M reads failed.

**The restore.** All nodes then lost power again, idle, and their data was deleted. `bootstrap --restore-from` refused the unsealed ledger, and with `--accept-loss-after` took 321 s, inheriting the history.
The store's one tunnel was busy throughout, so that time says little about a real bucket.

| Compared before and after, by an order-independent hash | Rows | Result |
| --- | --- | --- |
| `export balances`, without the block, the usage and the held amounts, which expiries change | 40,442,978 | Equal |
| `export payments` through the load's last block, in four partitions | 141.4M | Equal |

The restored ledger then sustained `national` on 4M further accounts at 200,000/s for 30 s, with a p99 of 346 ms and no violation.

**Not covered:** gateways, local deletion, a restore after a loss under load, and the commits after `069100bb`.

## A first run, which did not finish

It offered 750,000/s for 240 s with `local_history_mib = 1024`, and had no injected fault, because its script awaited a line that `bench` never prints.
The store's disk filled during the run, and later had room again, presumably because MinIO had emptied its trash. `status` named the error, the restorable block stood still, and the archive then caught up by itself.
The writes' p99 was 375 ms and none was unknown, but the slowest took 192 s. Presumably those needed deleted history from the saturated store; that was not traced.
The verification was stopped, because four generators were each reading 16 GB through that one tunnel. Stolen time was not recorded.
