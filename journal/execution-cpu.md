# The CPU time of execution, from decoding to history

Issue 54 asks for less CPU time per write of `national`. Every replica repeats the `demand`, `compute` and `background` lanes.

## Prefetching in bursts

A loop that prefetched one account per iteration stalled on each prefetch, because one that misses the TLB retires only after its page walk.
Sixteen prefetches in a row overlap their walks. Bursts of 4 gained less, and those of 32 to 128 no more.
