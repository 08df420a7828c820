# stress-4: When the disks are the bottleneck, the admission limit rises

Status: fixed

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17.

**How it showed.** The disks are the bottleneck: the admission limit rises, and commits stop for seconds.

**Cause.** The limit measures only execution, and a node's window was seven times that limit. Once the cut window closed, clients resent their batches, and the copies were logged too.
Rejected and repeated batches also counted as the cost of the next, nearly empty block, which raised the limit further.

**Fix.** Each node's window (`protocol/src/admission_window.rs`) measures how fast its own cost passes the watermark, which needs no cut and no leader. Once some cost is over five periods old
and the queue grows, that rate bounds the node's share. A block's cost is only that of its entries. See [known-18](bug-known-18-collapse-outlasts-stalls.md) for the resends.
`mergeledger_admission_limit` remains the leader's limit, and can be far above what the window admits.

| Failed attempt | Result |
| --- | --- |
| Any old cost lowers the share | One stall of 2 s throttled a light load, which three tests forbid. |
| The share always grows by a sixteenth per period | A failover's p99 was 3.7 s in the load model. |
| The share is always twice the finish rate | Group commits finish many periods at once, so bursts followed: gaps of 2.2 to 3.0 s. |

So the share doubles after a brief overload, and grows slowly in a sustained one.

**Tests.** The unit tests of the window. The first fails without the bound.

**Runs.** The script on 0.3.0 gave 0.8 blocks/s and a gap of 14.1 s. With the fix, before two small changes to the slow growth, it gave 4.8 blocks/s and 0.5 s.
[Gaps of a few seconds](bug-admission-2-saturation-exceeds-the-gap-bound.md) in other runs had a further cause.

**Cost.** Those two runs committed 293,000/s and 141,000/s. The first had over 2,600 MiB of resident memory.
