# A link's outage counts as its round trip

Status: fixed

**Found by** the simulator, run by a model: seed 98 with `--archive-loss`, after a change of the client had shifted its timing.

**How it showed.** The ledger cut no block for 2.5 s during the outage of a minority, and 24 of 62 calls exceeded 500 ms.

**Cause.** A restarted node sent one timestamp to a peer with which it shares no shard. The echo came 3.06 s later, and no other frame to that peer brought a second sample.
When the row's other node was substituted, that sample became the row's round trip, which is part of several timeouts. The node then waited 3.2 s instead of 0.1 s for a provider that it could not reach, and a majority needed its execution.

**Fix.** A sample above the interval between timestamps, 1 s, is ignored. On a busy link it always was. A shorter outage can still add up to 1 s to those timeouts.

**Cost.** None.

**Test.** `echo_after_an_outage_is_no_sample`.
