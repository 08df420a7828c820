# admission-1: An overload with short blocks multiplies the history in memory

Status: fixed

**Found by** a model's review of limits, and reproduced by the developer `admission`, also a model. **Promise:** F20.

**How it showed.** Three one-core nodes with 5 ms blocks are overloaded: a node had over 1,000 MiB of unflushed history within 24 s.

**Cause.** History keeps the ID window in memory, and that is 640 blocks. A backlog stretches them to 200 ms, so the window holds up to 128 s of payments instead of 3.2 s.
The [bound on unflushed history](bug-stress-3-slow-node-unbounded-memory.md) omits these blocks, because only later blocks release them. A window in block time would change the rules.

**Fix.** The blocks of the window that are older than its nominal duration, except the newest 16, now lower the node's admission like a flush backlog. They stop no block.
With less load, blocks are short again, and the window releases them.

**Failed attempt.** At first the admission fell to zero, and commits paused for 2 to 3.3 s, five times in a run. A credential's debt from its older, larger credits was compared with the lowered share, and a share of zero repays nothing.
The debt is now compared with the leader's limit, and a backlog leaves a 32nd of that limit.

**Tests.** The unit tests of `history_backlog.rs`, and [`test_stretched_blocks_do_not_multiply_the_unflushed_history`](../tests/system/test_overload.py).
Without the fix it found 1,033 MiB. With it, 402 MiB were unflushed after 80 s, and no commit gap exceeded 1 s.

**Cost.** An overloaded cluster with short blocks commits less. That was not measured.
