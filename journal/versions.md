# Versions that can evolve

The first release compared one protocol number and refused any other, so every upgrade was a full stop.

- **Connections** offer a range of versions through ALPN. TLS already negotiates it, so there is no extra round trip.
- **Payments** stay in postcard, which is positional and small. **Configuration and status** moved to MessagePack with field
  names: they change with most features, and an older reader must skip what it does not know.
- **Rules** change outcomes, so they cannot follow a connection. The configuration lists each version with its first block, and
  the leader raises it once every node supports it. The design put the version in each cut. A list in the configuration needs
  no new cut format, and blocks that the first release answered but did not log still run under version 1.

Wire version 1 had no negotiation, so the upgrade from it is the last full stop.

## The first rolling upgrade, from 0.2.0

We believed that the sequencer's state is always encoded by field name, and deleted its positional sample. But Raft snapshots use
postcard. Within the same release, removing the moves by speed removed a field, on which a voter of either release would have aborted.
The sample and the field are back.

These runs used local processes on an overloaded machine, with clients of 0.2.0, an archive and local deletion. `bench`, `check` and `audit` found no violation.

| Nodes | Traffic | Order and faults | Payments |
| --- | --- | --- | --- |
| 27 | `contended` | The leader's row last | 330,000 |
| 27 | `contended` | The leader's row first; six pauses of the leader, so both releases led | 390,000 |
| 6 | `random-ids`, through a gateway of 0.2.0 | The leader's row last | 600,000 |
| 3 | `random-ids` | Emptied nodes of each release, beside siblings of the other | 1,800,000 |

With 27 nodes, latency reached seconds, which we first blamed on the missing hubs. Side by side, though, a cluster of 0.2.0 had a
p50 of 5.3 s and one of 0.3.0 4.6 s, with CPU times within 3%. So these runs say nothing about latency during an upgrade.
A later run with 27 nodes and less competing load had a p50 of 268 ms. While the first row restarted, one second had a p99 of 1.8 s.
