# Connections and threads

## Problem

On the target VMs a small message costs about 300 us of CPU and a byte about 9 ns, mostly per system
call and per packet. A node has one core, which the event loop shares with execution, the log and
checkpoints. After a silent partition heals, TCP may wait many seconds for its next retransmission.

All figures come from one 32-core machine that other work kept at a load average of 20 to 38. Counts
are reliable there; latencies are not. Each variant changes one thing. Loopback had MTU 60,000.

## Buffers around rustls

rustls reads 4 KiB at a time and buffers 64 KiB of output. We put a 256 KiB read buffer under it and
raise its output limit to 1 MiB. System calls of one of three nodes, `peak` at 300k/s for 6 s:

| Variant | `writev` | `recvfrom` |
| --- | --- | --- |
| rustls's defaults | 1,071 | 3,983 |
| **Large buffers** | 562 | 582 |

The wire version and the connection's purpose travel in ALPN, so there is no round trip after TLS.

## One connection per pair of nodes

If each node dials its own connection, every frame is acknowledged by a packet of its own. On a shared
connection the acknowledgement often travels with the frame of the opposite direction. The price is a
rule for concurrent dials (the lower node ID wins), and for a peer that redials while the old
connection still looks open (the new one wins). 16 nodes, `peak` at 100k/s, two runs each, client
traffic included:

| Variant | TCP segments/s | Node CPU seconds |
| --- | --- | --- |
| One connection per direction | 5,202; 5,372 | 6.6; 6.8 |
| **One per pair** | 4,204; 4,165 | 6.5; 6.2 |

Sharing saves 21% of the packets. The guess was nearer 50%.

## The end of a silent partition

`TCP_USER_TIMEOUT` closes a peer connection after 1.6 s without an acknowledgement. The dialler then
starts a new TCP attempt every 200 ms, while the earlier ones stay in flight so that a long round
trip still succeeds. One of three idle nodes was cut off in a network namespace, by wrong neighbour
entries. Milliseconds from the heal until it had the newest cut, one run each:

| Partition | 0.7 s | 1.5 s | 3.5 s | 7.5 s | 16 s |
| --- | --- | --- | --- | --- | --- |
| TCP's own backoff | 804 | 139 | 3,222 | 6,576 | 12,014 |
| **Timeout and redial** | 867 | 73 | 158 | 97 | 65 |

A partition that ends between the retransmissions at 0.6 and 1.4 s still costs up to 0.9 s. A timeout
of 0.7 s would halve that, but would also close the connections of a saturated node, lose their
buffered frames and add handshakes to its load. That variant was not tried.

## Threads on one core

With one or two cores the sockets run on the event loop's thread; with more they get a pool. Compute,
query and recovery threads have niceness 5 and background threads 10, so that the event loop, the log
and Raft preempt them. Workers block instead of spinning, which ruled out rayon. Three nodes pinned to
one core each, `peak` at 800k/s for 6 s, three alternating runs:

| Variant | Context switches/s, all nodes | p99 ms |
| --- | --- | --- |
| **As built** | 1,750; 2,008; 1,757 | 506; 498; 354 |
| All threads at niceness 0 | 1,793; 1,857; 1,878 | 403; 586; 610 |
| Sockets on their own thread | 2,494; 2,469; 2,809 | 668; 602; 709 |

Sharing the thread saves 29% of the context switches. The gain of the priorities is within the noise
of these runs: they stay on the argument alone, and need a measurement on a dedicated core. They have
a cost where a node shares its cores, because other processes then also outrank its execution.

## The bound on send queues

The event loop must know a frame's size to bound a queue in bytes, but should not encode it. It runs
postcard's size pass, which takes constant time for a byte string. The connection's task then encodes
into a buffer of exactly that size.
