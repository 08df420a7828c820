# How recent a client's configuration is

## Problem

A client routes by a cached configuration, and the gateway, the import and several commands take tokens,
assets and nodes from it. `cargo test -p mergeledger-client configuration` reproduces three ways in which
it was stale:

1. **A barrier followed by `GetConfig` could reach two nodes.** A starting node rejects the barrier, which
   fails over, and then answers `GetConfig` from its node file. A gateway could renew the lease of a
   revoked token. The refresh after an administrative command had the same flaw. An audit did not refresh
   at all, so it skipped replicas that had moved while its client was idle.
2. **The node that passes the barrier can be stale too.** The leader answers a barrier directly, while
   changes travel in the feed, through relays in a large cluster.
3. **A client that was idle during a scale-down could stay lost.** It sends barriers to the replicas of one
   shard. If all were removed, each attempt failed at once, none was late, and so no other node was probed.

## Options for a current configuration

| Option | Result |
| --- | --- |
| Require the `config_version` of the barrier's frame | Solves 1, but not 2. |
| Wait for a node that has the cut after the barrier's block | Exact. But each token fetch would wait up to a block interval, and no node could be added while cuts are halted. Not built. |
| Put the leader's version into its answer to the barrier | Exact, with no further request. It changes the wire format. Not built. |
| Wait for a node that has the cut of the barrier's block, then require the highest version that any frame announced (chosen) | Solves 1, and limits 2 to changes after the last cut. It costs one `GetStatus`. |

A stale answer counts as the rejection `Unavailable`, so failover and backoff need no new code.
`token revoke` waits a block interval beyond the lease for the remaining case.

## Finding the cluster again

While a shard has no reachable replica and requests wait, the client probes one random healthy node every
150 ms. The answer announces the newer version.

Nine local nodes with 24 shards were reduced to three, while the gateways of those three were idle. One run
each, three requests per gateway:

| | `GET /v1/assets` after the removal |
| --- | --- |
| Before | All nine got 503 after 5 s. |
| With the probe | All nine got 200. The slowest took 0.89 s, and the others under 10 ms. |

A client whose configuration has no remaining node must connect again, because it uses the seeds only once.
A gateway always knows its own node.
