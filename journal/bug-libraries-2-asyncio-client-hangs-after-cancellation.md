# libraries-2: `AsyncClient` hangs after a cancellation of all tasks

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A program cancels `asyncio.all_tasks()` in the iteration in which a call has opened a batch. Later calls of that client are never sent, and never time out.

**Cause.** A task that is cancelled before its first step never enters `_send_batch`, so its `finally` does not close the batch. Later calls join a batch without a task.

**Fix.** The task's done callback closes the batch and settles its calls. Unlike a `finally`, it also runs for a task that never started. No cost.

**Test.** `test_asyncio_client_works_after_a_cancellation_of_all_tasks`, which fails without the fix.
