# connect-3: A cancelled retry task of the asyncio client cancels its callers

Status: fixed

**Found by** the tester `connect`, a model, in the fix of libraries-6. No release has it. **Promise:** C11.

**How it showed.** After a partial reply, a program cancelled the client's own tasks. Each deferred caller got `CancelledError`, although nobody had cancelled it, and its refund could still commit.

**Cause.** The callers awaited the retry through `asyncio.shield`, which passes on the inner task's cancellation.

**Fix.** They use `asyncio.wait`, and a cancelled retry is an `UnavailableError`, as a cancelled batch is. So a submission returns `unknown`, and a lookup raises that error.

**Cost.** None.

**Test.** `test_cancelled_retry_task_gives_its_callers_unknown`.
