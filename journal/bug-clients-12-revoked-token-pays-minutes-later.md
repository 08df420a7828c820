# clients-12: A revoked token's payment is submitted 67 s after `token revoke` returned

Status: fixed for gateways; open for an operation that a node has accepted

**Found by** the tester `clients`, a model acting as a tester.

**How it showed.** Abandoned batches filled a token's pacer. A later payment of that token waited behind them, and committed
66 s after the revocation.

**Cause.** The gateway checked a token last when the body had arrived. The pacer, the lock of large batches, the loop of a
settlement, and the client's capacity, queue and retries all wait after that.

**Fix.** A check after each of those waits would have missed the next one, so the check is where operations leave the process.

- Each fetch of the tokens closes the callers of revoked ones (`Client::close_caller`). Their pending and later operations end as unknown.
- The client sends and resends operations only under a lease, which each fetch renews (`Client::set_submission_lease`). So a gateway that was
  cut off during the revocation sends nothing before it has learned of it. Pending writes keep the lease renewed.

The result is unknown and not 401, because an earlier attempt may commit.

**Tests.** The three in `client/tests/client/callers.rs`, and
`token_is_revoked_while_a_lost_shard_halts_the_ledger_and_its_waiting_payment_is_dropped`.

**Scripts.** `reproduce` fails on 0.3.0, and passes now.

**Cost.** While a fetch takes over 0.5 s, the lease can have gaps in which payments wait. See [access-1](bug-access-1-paused-gateway-sends-revoked-payment.md) for the lease of a slow fetch.

**Not built.** Ending all pending operations when the lease expires is simpler, but every slow election would have made them unknown.

**Outside the fix.** A node checks a credential when it accepts an operation. If the shard then lacks a majority, the entry is cut after the revocation has returned, and commits.
`known_bug_accepted_payment_does_not_commit_after_its_revocation` shows that in the simulator, with a certificate. A token's operation takes the same path.

| Option, compared by reasoning | Result |
| --- | --- |
| `revoke` waits until every accepted entry is decided | It could not finish while a shard is halted, which `token_is_revoked_while_a_lost_shard_halts_the_ledger_*` requires. |
| The writer drops the entry | A sibling may have it, and a new epoch then certifies it. |
| An actor records the first block after its revocation, and execution skips its operations from that block on | This would work. It changes the sequencer's state, the block rules, the deferred queue and the writer's handling of skipped operations. **It was not attempted.** |

**Without the fix.** Two tests of `callers.rs` fail without the client's lease, and the cluster test fails if the gateway closes no caller. All three of `callers.rs` passed if
`close_caller` left pending operations queued; the new `closing_a_caller_drops_its_queued_operation` fails then. No test is known to fail if the gateway sets no lease:
in a cluster test with a paused gateway, the payment did not commit either, in two runs, so it was not kept.
