# clients-19: Batches whose caller has timed out leave the gateway's memory budget, but not its memory

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** H9.

**How it showed.** Callers sent batches of 58 MiB and disconnected after 1 s. The gateway never answered 429, and reached 2 GiB.

**Cause.** A closed connection dropped the handler, and with it the memory permit. The operations stayed in the client's queue, which cannot withdraw them.

**Fix.** Every authenticated write runs in its own task, so it keeps its permit until its operations have results. That covers single operations and settlements too. `cancel` had no permit, and now takes one.

**Test.** `abandoned_write_keeps_its_permit_until_it_has_a_result`. In the script, the peak RSS fell from 1,966 to 728 MiB, and 40 of 61 requests got 429.

**Cost.** One more task per write. A paced batch or a settlement now continues after its caller has left; its outcome was unknown to that caller before too.

**Without the fix.** The test fails: the permit is released when the connection closes.
