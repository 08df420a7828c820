# admission-1: An overload with short blocks multiplies the history in memory

Status: not reached

**Found by** a model's review of limits, and reproduced by the developer `admission`, also a model. **Promise:** F20.

**How it shows.** Three one-core nodes with 5 ms blocks are overloaded: a node had over 1,000 MiB of unflushed history within 24 s, in one run.

**Suspected cause,** from reading the code. History keeps the ID window in memory, and that is 640 blocks. A backlog stretches them to 200 ms, so the window holds up to 128 s of payments instead of 3.2 s.
The [bound on unflushed history](bug-stress-3-slow-node-unbounded-memory.md) omits these blocks, because only later blocks release them. A window in block time would change the rules.

**Test.** [`test_stretched_blocks_do_not_multiply_the_unflushed_history`](../tests/known_bugs/test_overload.py), an expected failure.
