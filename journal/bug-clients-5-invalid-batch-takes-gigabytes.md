# clients-5: One invalid batch from a `pay` token takes 1.6 GiB of a node's memory

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promises:** H9, F19, F20.

**How it showed.** A batch whose `legs` was a string of 60 MiB raised the peak RSS to 1,620 MiB, and got a reply of 420 MiB.

**Cause.** serde's errors quote the whole value, in up to six times its size, and three parsers each built one. The budget counted neither messages, nor legs, nor the reply.

**Fix.**

- The body is first split into its operations, by visitors whose errors quote at most 64 characters.
- An operation above 64 KiB, the limit of a single request, is invalid without being parsed. That bounds every list and message of the later parsers.
- A message and its field's path keep only their first and last 160 bytes.
- A batch reserves memory for its legs and for the JSON of its invalid results. Its reply stays reserved until it is sent, for at most 30 s.
- Unread lists of accounts and settlements were unaccounted in the same way. Those above 64 KiB now share 128 MiB.

**Tests.** `errors_do_not_grow_with_the_invalid_value`, `error_messages_and_legs_are_reserved` and `unread_lists_exhaust_the_budget_only_for_large_lists`.
The script's peak RSS fell from 1,620 to 177 MiB, and is 676 MiB with seven concurrent requests.

**Cost.** A batch of valid transfers is scanned twice instead of once; the effect on throughput was not measured. A batch's reply must be read within 30 s.
The budget is an estimate: while a body is parsed, its text and its operations are both in memory.

**Without the fix.** The first test fails if messages are not shortened, and the other two without their reservations. The first does not need the limit of 64 KiB.
