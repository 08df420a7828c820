# leads-5: A fixed 5 s token check fails every HTTP payment while the ledger commits

Status: fixed

**Found by** the tester `leads`, a model acting as a tester.

**How it showed.** With fsyncs of 1.5 s on one of two remaining nodes, commands committed in 5 to 10 s, and every HTTP payment got 503 after 5 s.

**Cause.** A request waited 5 s for the tokens, whatever the gateway's timeout was, and a renewal 0.5 s. Each then dropped its fetch.

**Fix.** A request waits for the client's timeout. A fetch is a task of its own, and always finishes. Dropping a fetch was also what left a
slow node, so the client now moves requests for the current block, the status and the configuration to a healthier node, as it does reads.

**Test.** `payment_outlasts_a_token_check_of_six_seconds`, which gets 503 from 0.3.0.

**Scripts.** `reproduce` fails on 0.3.0. It passes now, in two of two runs, but its criterion is weak: three HTTP payments committed in 17 to 22 s, and one got no answer within 60 s.
In one later run, without a further change to the token check, all three HTTP payments committed in 16 to 21 s, and `mint` in 7 to 9 s.

**Second cause.** Cuts arrived in bursts, about 4.5 s apart, and a node rejected batches from 1.4 s after a cut (`feed_timeout`). The gateway sends only for 1 s after each fetch
([clients-12](bug-clients-12-revoked-token-pays-minutes-later.md)), and fetches end with the sequencer's commits. So the two periods could miss each other indefinitely: a trace showed 10 leases in a row
in which every attempt was rejected. The first guess, that the nodes' pings were overdue, was wrong.

**Second fix.** After two gaps in a row between cuts, a node that reaches the leader holds a batch for its barrier even while it is lagging (`Replica::can_hold_batches`). It still reports the lag, so clients prefer any better node.
The gateway's lease and the node's revocation gate are unchanged. Renewing the lease between barriers was rejected, because a node that is cut off could then delay a revocation for longer.

In `node_holds_a_batch_between_slow_cuts_but_not_once_they_halt`, the node holds 22 to 28 of 30 batches, and none without the fix. `test_http_payments_commit_while_the_ledger_is_slow` now requires every payment to commit.
On real processes, 3 of 9 HTTP payments failed or got no answer within 60 s before it, and 0 of 26 after it.

**What remained in 0.5.0.** HTTP payments take 13 to 29 s, close to the default timeout, and `mint` takes 6 to 16 s. A request needs a token fetch that starts after its arrival, so it waits for up to two barriers more than a command.
A barrier without a disk write would remove that, but changes the consensus path, and was not attempted. `test_http_payments_keep_up_with_commands_while_the_ledger_is_slow` is the expected failure, and depends on timing.

**Failed attempt on the remainder,** by the developer `halts`, a model. A fetch could start once the previous one had taken 0.5 s, which saves a request the wait for that one. In three runs of the script each,
the median HTTP payment took 13.0 s (10.1 to 29.9) instead of 17.5 s (13.0 to 38.7), and the median `mint` 8.5 s. All six runs passed, and every payment committed.
That does not meet the test's bound, because the request's own barrier remains. One pause would also make two overlapping fetches slow, which weakens the fix of
[access-1](bug-access-1-paused-gateway-sends-revoked-payment.md). So it was undone. Accepting the token before that barrier would break E3.

**Cost.** Without a quorum, 503 comes after the timeout (30 s by default) instead of 5 s. `/readyz` still fails within 2 s. If slow cuts halt, a node may hold batches for another 10 s instead of rejecting them.

**Since barriers need no disk write,** the expected failure had 5 HTTP commits against 6 commands in 40 s, in one run on a busy machine. An HTTP payment took about 8 s instead of 13 to 39 s.
Either count varies by one with the phase of the slow commits, so equal counts were no deterministic bound. The test now requires at least 4 HTTP commits, and at most 2 fewer than commands.
