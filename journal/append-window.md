# A window on the bytes in flight

## Problem

On saturated links, [admission](one-controller.md) alone let a period's entries enter the network as one burst. Traces of `test_saturation.py` showed three effects:

- The bursts overflowed the links' queues, so the sequencer lost packets. Three nodes changed their leader 18 times in 30 s.
- A block waits for a queue once per round. Late rounds caused bypass copies and resent entries, which filled the links further.
- The admission's probes took that delay for latency, and restored the rate of an old burst. One node of twelve then admitted ten times its capacity for five periods.

## Design

While its links are saturated, a node bounds the bytes of its uncertified entries. The rest waits in the intake, and each certification releases a part. So entries yield to rounds, as LEDBAT's traffic does (RFC 6817).

| Rule | Reason |
| --- | --- |
| A window starts at a late certification, if the driver has had a backlog on the links to a majority. | Disks and busy cores delay certifications too, and a smaller window would not help those. |
| The target is the base delay plus 8 ms, or plus half of it. The base is at least the longest round trip between rows. | After a sibling's failure, a more distant one certifies. |
| Only the lowest delay of 100 ms counts, as in CoDel (RFC 8289). | The rounds' bursts and jitter would shrink the window to its floor. |
| A window grows from the mean bytes in flight, and not from a burst. | A token bucket lets any burst pass until it is empty. |
| A delay that stays late for 1 s without a backlog becomes the base. | A higher latency would otherwise stop the entries. |
| While there is a window, the timeouts of bypasses and of resent entries are 400 ms longer. | Their copies would share the saturated links. |
| It ends within 5 s of the last queue. | It would add round trips to each burst. |

The admission changed too. It measures a rate whenever cost finishes, and no longer only at the end of a cohort. A probe restores only a rate that was measured in the last timely seconds.
The certification's target is one period while there is a window.

## Results

Thousands of payments per second, with 200,000 offered to links that are sized for 100,000. Each cell is one or two runs of 15 to 30 s, at a load average of 70 to 120. From the fifth row on, each includes the preceding one.

| Version | 3 nodes | Longest gap, s | 12 nodes | Longest gap, s |
| --- | --- | --- | --- | --- |
| 0.5.0 | 86 | 0.6 | 47 | 1.3 |
| One controller | 81 to 97 | 0.8 to 1.2 | 29 | 2.0 |
| A fixed window of 16 kB, and of 3 kB, as a bound on the gain | 121 | 0.3 | 104 | 0.3 |
| The adaptive window | 113 | 0.5 | 48 | 1.1 |
| The admission's changes | | | 63 | 1.4 |
| The longer timeouts | | | 96 to 98 | 0.8 to 1.0 |
| With a certification target of one period, six runs of 10 to 25 s | 104 in 25 s | 0.3 to 0.7 | 100 in 25 s | 0.4 to 1.2 |
| As committed, one run of 15 s | 115 | 0.5 | 96 | 0.7 |

The longest gap is nearly always the overload's first second, before any window exists. After it, twelve nodes commit 102,000 to 117,000/s.

## What failed

- **A probe for the base delay,** after a drain as in BBR. It measured the other nodes' queues, and windows of 30 to 200 kB left twelve nodes at 30,000/s. A fixed window of 20 kB gave 35,000/s, and one of 8 kB 64,000/s.
- **A start after 100 ms of late certifications, or after a backlog of 100 ms.** The first gap was 1.2 to 1.7 s.
- **An end of the window after 1 s of unexplained delay.** It released the whole intake at the worst moment, and 28,000 to 36,000/s committed.
- **A shorter target for the blocks** (1.5 periods). It changed little on real nodes, and cost a fifth of the rate in the scenario of ties-1.
- **A certification target of one period everywhere.** On saturated disks, three nodes had gaps of 0.7 to 1.0 s instead of 0.5 s, and once 2.1 s on shared cores.

## Cost and limits

- While links are saturated, a round whose sender has failed is bypassed 400 ms later.
- Clients still resend about a second of batches when such an overload begins, because those miss their blocks.
- In one run of 15 s, twelve nodes that saturated two cores started no window. On saturated disks, twelve nodes started two in 60 s.
