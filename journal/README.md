# Journal

One entry per design decision: the problem, the options tried with their figures, and what failed.
Figures are those of the commit that recorded them. [The docs](../README.md#documentation) state the present.

| Area | Entry | Question |
| --- | --- | --- |
| Execution | [merge-rule](merge-rule.md) | How do shards share an account's allowance? |
| | [pass-count](pass-count.md) | How many passes does a block need, and in what order do they grant? |
| | [renewals](renewals.md) | What must a later pass send again? |
| | [shard-cost](shard-cost.md) | What does a larger shard count cost? |
| | [netting](netting.md) | How does a block spend its own credits, and answer after two rounds? |
| | [sweeps](sweeps.md) | How does a payment take whatever fits, without demanding everything? |
| | [holds](holds.md) | How do settlements share a remainder, and how does an idle ledger release expired holds? |
| | [one-record](one-record.md) | How does history state what happened, and keep the bytes of old records? |
| | [credentials](credentials.md) | Where are scopes enforced, and how do callers get their own IDs? |
| | [credential-checks](credential-checks.md) | Do scopes hold through raw requests, pauses, an upgrade and a rotation? |
| | [fault-runs](fault-runs.md) | What did independent fault runs of the later changes find? |
| | [period-limits](period-limits.md) | How do daily and monthly caps merge, reset and survive a restore? |
| | [held-amounts](held-amounts.md) | How do held funds, refunds and daily counts merge at an account's owner? |
| | [executor-speed](executor-speed.md) | Which data layout and encodings make execution cheap? |
| | [wallet-execution-cost](wallet-execution-cost.md) | Why did holds and daily limits take 20 times a transfer's time? |
| | [executor-passes](executor-passes.md) | Where does a write of `national` spend its time, and what does a checkpoint of a large shard cost? |
| | [execution-cpu](execution-cpu.md) | What do decoding, execution and history cost on a node, and what do page walks and the allocator add? |
| | [payment-cost](payment-cost.md) | Which changes lower the CPU time and the bytes per payment? |
| | [cost-per-block](cost-per-block.md) | What does the event loop spend on a block and on a poll? |
| | [inline-jobs](inline-jobs.md) | Which jobs does the event loop run itself? |
| | [loop-work-per-payment](loop-work-per-payment.md) | Where are batches validated, and decisions encoded? |
| | [executing-replicas](executing-replicas.md) | Should every replica execute, or should some copy effects? |
| Libraries | [libraries](libraries.md) | How do four clients merge calls, and what does a call cost in each? |
| Network | [exchange-layout](exchange-layout.md) | How do a block's rounds travel between nodes? |
| | [exchange-relay](exchange-relay.md) | How do large rows keep their frame count low? |
| | [routes](routes.md) | How do slow machines stay off the critical path? |
| | [fastest-row](fastest-row.md) | How does a late row cost its callers nothing? |
| | [rounds-between-rows](rounds-between-rows.md) | How does a row with a missing node get its rounds, when the rows are far apart? |
| | [regions](regions.md) | Where does a region belong, and how are its faults measured on one machine? |
| | [recovery-speed](recovery-speed.md) | How fast may an emptied node copy? |
| | [bulk-connections](bulk-connections.md) | Why did eight-core machines collapse with idle cores? |
| | [connections-and-threads](connections-and-threads.md) | How does a node use its sockets and cores? |
| | [resource-limits](resource-limits.md) | What stops one caller from exhausting a node? |
| Load | [early-cuts](early-cuts.md) | How does a payment stop waiting for the timer, without multiplying caps? |
| | [flush-timing](flush-timing.md) | When must a node flush so that no batch misses its cut? |
| | [overload](overload.md) | How much does a node admit during a backlog? |
| | [flow-control](flow-control.md) | Can the leader set one budget? |
| | [admission-window](admission-window.md) | How is an overload regulated without swings? |
| | [one-controller](one-controller.md) | Can one window per node replace all of those? |
| | [append-window](append-window.md) | How do saturated links stay busy without a queue in the network? |
| | [populated-heap](populated-heap.md) | How does a large block avoid page faults? |
| | [block-interval](block-interval.md) | What do shorter blocks cost, and how much latency do they save? |
| | [round-chain](round-chain.md) | Which rounds of a block can overlap, or be skipped? |
| | [pipelining](pipelining.md) | What can a replica do for the next block while it waits? |
| | [id-check](id-check.md) | How do old IDs stay off the critical path? |
| | [id-confirmation](id-confirmation.md) | How can a sibling repeat each ID check, without delaying the stream? |
| | [id-window](id-window.md) | What do the ID window and an append to history cost, at each lag and ID age? |
| | [idle-blocks](idle-blocks.md) | Which blocks need no rounds? |
| | [performance-runs](performance-runs.md) | What did earlier commits measure on separate machines? |
| | [single-machine-runs](single-machine-runs.md) | What did earlier commits measure on one machine? |
| | [where-the-time-goes](where-the-time-goes.md) | At full size, what do the machines compute and wait for, beside the limit? |
| | [scaling](scaling.md) | How does capacity grow with machines, and what limits it? |
| | [block-trace](block-trace.md) | How does an operator find the node that a block waited for? |
| | [multi-core-nodes](multi-core-nodes.md) | What limits nodes with 8 cores? |
| Sequencer | [sequencer-messages](sequencer-messages.md) | Which messages and timers give a fast failover at a low cost? |
| | [partial-partitions](partial-partitions.md) | How does a node reach a leader to which it has no link? |
| | [clocks](clocks.md) | How does block time stay right beside a wrong clock, and what else reads a wall clock? |
| | [timing-rules](timing-rules.md) | Which scenario fails without each timer? |
| | [voter-recovery](voter-recovery.md) | How does a voter restart when its disk may be old? |
| | [catch-up](catch-up.md) | How does a replica catch up without delaying its siblings? |
| | [committed-digests](committed-digests.md) | What keeps a wrong replica, or a copy of it, from deciding a result? |
| | [followers](followers.md) | How does a slow or returning node shed load without moving data? |
| | [changing-rows](changing-rows.md) | How could the voting rows change under load, and why was that withdrawn? |
| | [replica-placement](replica-placement.md) | Which replicas move when nodes change? |
| | [speed-placement](speed-placement.md) | When does a slow node give shards away? |
| | [versions](versions.md) | How do nodes of two versions run together? |
| | [one-protocol](one-protocol.md) | Which values are encoded by name, and how does released data open? |
| Storage | [write-ahead-log](write-ahead-log.md) | How are records synced, recovered and removed? |
| | [history-store](history-store.md) | How does the duplicate check stay cheap as history grows? |
| | [history-runs](history-runs.md) | What did earlier commits measure as history grew? |
| | [random-ids](random-ids.md) | What does the duplicate check of random IDs wait for? |
| | [late-ids](late-ids.md) | What does the duplicate check cost for IDs that arrive late? |
| | [scrub](scrub.md) | How is corruption found before a second replica has it too? |
| | [file-ends](file-ends.md) | How does a reader know where a file with callers' bytes ends? |
| | [segment-growth](segment-growth.md) | How do the file count and the restart time stay small? |
| | [index-memory](index-memory.md) | What does a random ID cost within the filters' memory, and past it? |
| | [history-repair](history-repair.md) | How is a corrupt file repaired without deleting it or stopping the replica? |
| | [archive](archive.md) | How does history leave the disks, and stay readable? |
| | [archive-repair](archive-repair.md) | What happens when an archive object is corrupt or lost? |
| Client | [client-batching](client-batching.md) | When does a client flush? |
| Client | [read-path](read-path.md) | What does a balance read cost, and how long does it wait? |
| | [read-redirects](read-redirects.md) | Why do reads wait under load, and for which row? |
| | [barriers](barriers.md) | How does a read learn the current block without a disk write? |
| Client | [http-cost](http-cost.md) | What does the gateway spend on a request, and on an item of a batch? |
| | [client-failover](client-failover.md) | How does a client tell a failed node from a busy cluster? |
| | [client-configuration](client-configuration.md) | How recent is a client's configuration? |
| | [interfaces](interfaces.md) | How do HTTP, import and export work, and how fast? |
| | [file-ids-and-cursors](file-ids-and-cursors.md) | Why are look-alike IDs invalid, and why does a cursor need a file? |
| | [indexer](indexer.md) | How are an account's entries indexed, exactly once, outside the payment path? |
| | [index-integrity](index-integrity.md) | How does the index notice lost rows, and which indexer gets the queries? |
| | [read-side](read-side.md) | How do feeds, indexes and the day close grow with the cluster? |
| | [feed-speed](feed-speed.md) | What limits the speed and the memory of the feed's readers? |
| | [closed-periods](closed-periods.md) | When is a past balance final? |
| | [import-confirmation](import-confirmation.md) | What shows that an imported file is complete? |
| | [import-order](import-order.md) | How does an import equal a serial ledger, and stay parallel? |
| | [settlements](settlements.md) | How did releases 0.3.0 and 0.4.0 bound refunds and captures without state in the nodes? |
| | [settlement-identity](settlement-identity.md) | How does a settlement reach its payment's shard, and how is a remainder found in history? |
| | [gateway](gateway.md) | How do tokens share a gateway, and what does it cost? |
| | [many-clients](many-clients.md) | Why do 500 clients prolong an overload? |
| Backup | [backup](backup.md) | How is a lost cluster restored without pausing a running one? |
| | [backup-audit](backup-audit.md) | How does a cluster know that a restore would succeed? |
| | [heads-and-seals](heads-and-seals.md) | Which copy of a cluster owns a lineage? |
| | [tails](tails.md) | How does a restore get the last seconds, exactly? |
| | [replay-after-restore](replay-after-restore.md) | How do lost operations get their old outcomes again? |
| Verification | [baseline](baseline.md) | What did the first complete version measure? |
| | [benchmark-verification](benchmark-verification.md) | How is a run of millions of payments per second verified? |
| | [national-workload](national-workload.md) | What does a wallet send, and how much of it should commit? |
| | [stored-lookups](stored-lookups.md) | Where does the time of a lookup that finds its ID go? |
| | [retained-blocks](retained-blocks.md) | How do lookups of the last minutes avoid the files? |
| | [stored-exports](stored-exports.md) | What does the feed cost a node, and the search for parents? |
| | [index-slices](index-slices.md) | How can a random ID read less of the index, without more memory? |
| | [small-lookups](small-lookups.md) | What does a lookup of a few stored random IDs cost? |
| | [http-2-server](http-2-server.md) | Why did gateways collapse, and why does the project have its own HTTP/2 server? |
| | [limit-trials](limit-trials.md) | Does another token keep its latency at each stated limit, and at ten times it? |
| | [load-shedding](load-shedding.md) | When does a gateway answer 429, and to whom? |
| | [gateway-cost](gateway-cost.md) | Why does a busy gateway thread sleep, and why does it have its own JSON deserializer? |
| | [http-2](http-2.md) | Which connections may be closed, and how does a gateway stop? |
| | [simulator](simulator.md) | How are rare interleavings tested, and which bugs did that find? |
| | [independent-check-rounds](independent-check-rounds.md) | Do the guarantees hold under faults, by a second checker? |
| | [isolation-tests](isolation-tests.md) | Does any answer depend on another namespace, or on what a scope cannot read? |
| | [history-checker](history-checker.md) | How are the guarantees checked from what clients saw? |
| | [library-assumptions](library-assumptions.md) | Do raft-rs, rustls and Linux behave as the code assumes? |
| | [fuzzing](fuzzing.md) | What did coverage-guided fuzzing of the decoders find? |
| | [restored-tests](restored-tests.md) | Which weakened tests are back, and which later changes were justified? |
| | [failing-tests](failing-tests.md) | Why did seven system tests give varying verdicts? |
| | [replaced-tests](replaced-tests.md) | Are the replaced tests as strict? |
| | [weakened-tests](weakened-tests.md) | What became of the intermittent and weakened tests of 0.5.0? |
| | [release-check](release-check.md) | What was checked before the release of 0.6.0, and what was not? |
| | [full-size-with-archive](full-size-with-archive.md) | Do twenty machines with an archive stay verified through power losses and a restore? |
| | [suspected-bugs](suspected-bugs.md) | What became of the suspicions that nobody had reproduced? |
| | [stated-limits](stated-limits.md) | Which stated limits break a promise? |
| | [reproduction-runs](reproduction-runs.md) | Which of the testers' scripts still fail? |
| | [independent-check](independent-check.md) | Do sweeps, period caps and committed digests keep their promises? |
| | [manual-errors](manual-errors.md) | Where was the manual of 0.5.0 wrong, and do its examples still work? |
| | [changed-promises](changed-promises.md) | Which promises does 0.4.0 state more weakly? |
| | [cost-of-fixes](cost-of-fixes.md) | What did the fixes of 0.4.0 cost? |

## Bugs

One file per bug: who found it, how it showed, its cause, its fix and its test. The testers were models. The README lists [what is open](../README.md#known-issues).

### Open

[capacity-5](bug-capacity-5-multi-leg-refunds-delay-other-tokens.md),
[connect-4](bug-connect-4-clickhouse-corrupt-marks-give-wrong-balances.md),
[ended-1](bug-ended-1-declaration-beside-a-crash-halts.md),
[lead-7](bug-lead-7-interrupted-replay-of-0.3.0-keeps-lifted-limits.md),
[listed-1](bug-listed-1-wrong-search-pays-twice.md),
[listed-2](bug-listed-2-lost-object-of-deleted-blocks.md),
[listed-5](bug-listed-5-old-disks-without-a-newer-archive.md),
[listed-7](bug-listed-7-restore-loses-the-last-outcomes.md),
[listed-8](bug-listed-8-every-copy-is-corrupt.md),
[listed-9](bug-listed-9-retry-under-another-id.md),
[listed-10](bug-listed-10-one-replica-answers-a-read.md),
[listed-11](bug-listed-11-truncated-last-value.md),
[listed-17](bug-listed-17-archive-is-not-encrypted.md),
[listed-26](bug-listed-26-return-of-a-region-exceeds-the-latency.md),
[onset-2](bug-onset-2-saturated-links-cost-the-leader.md),
[remainders of 0.5.0](bug-remainders-of-0.5.0.md),
[reread-2](bug-reread-2-hung-read-delays-the-seal.md),
[resends-1](bug-resends-1-resends-after-repeated-stalls.md),
[rounds-4](bug-rounds-4-one-hop-per-round.md),
[scopes-16](bug-scopes-16-one-tenant-takes-all-holds.md),
[sweep-16](bug-sweep-16-upgrade-just-after-a-change-of-voters.md),
[sweep-17](bug-sweep-17-successor-substitutes-a-slow-leader-late.md),
[tail-1](bug-tail-1-some-writes-wait-on-idle-nodes.md).

### Partly fixed

[capacity-1](bug-capacity-1-gateway-overload-collapses.md),
[capacity-2](bug-capacity-2-slow-nodes-lower-admission.md),
[clients-12](bug-clients-12-revoked-token-pays-minutes-later.md),
[connect-1](bug-connect-1-reformatted-row-pays-again.md),
[digests-4](bug-digests-4-reads-wait-for-slow-needed-executor.md),
[faults-1](bug-faults-1-first-large-block-faults-in-its-buffers.md),
[history-1, checkpoint drops deferred](bug-history-1-checkpoint-drops-deferred-actors.md),
[independent-1](bug-independent-1-copy-breaks-tie-after-upgrade.md),
[independent-2](bug-independent-2-foreign-history-pays-twice.md),
[known-1](bug-known-1-outdated-archive-copy-accepted.md),
[known-6](bug-known-6-audit-misses-silent-corruption.md),
[known-10](bug-known-10-import-reason-spelling-truncation.md),
[known-16](bug-known-16-failure-during-recovery-halts.md),
[known-19](bug-known-19-many-clients-collapse.md),
[known-20](bug-known-20-archive-falls-behind.md),
[known-21](bug-known-21-second-voter-crash-halts.md),
[known-26](bug-known-26-peer-messages-panic-or-expand.md),
[known-27](bug-known-27-starting-node-gives-status-to-revoked-certificate.md),
[last-2](bug-last-2-old-ids-fill-the-spelling-limit.md),
[leases-1](bug-leases-1-restore-reuses-blocks-of-a-second-generation.md),
[leases-4](bug-leases-4-expired-admin-declares-a-loss.md),
[libraries-6](bug-libraries-6-archive-outage-fails-merged-calls.md),
[listed-3](bug-listed-3-cluster-without-its-archive-ignores-seal.md),
[listed-4](bug-listed-4-restore-from-a-copy-fences-nothing.md),
[listed-15](bug-listed-15-two-ids-collide-by-chance.md),
[memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md),
[migration-7](bug-migration-7-lagging-replica-halts-upgrade.md),
[parsers-1](bug-parsers-1-halt-closes-http2-uploads.md),
[production-2](bug-production-2-rolling-restart-delays-payments.md),
[readers-5](bug-readers-5-unconfirmed-import.md),
[release-1](bug-release-1-copy-with-vacant-seat-replaces-ledger.md),
[reports-3](bug-reports-3-block-time-stops-beside-down-voter.md),
[respell-3](bug-respell-3-payroll-stops-in-october.md),
[respell-4](bug-respell-4-rejected-run-erases-paid-spellings.md),
[respell-5](bug-respell-5-advice-leads-to-another-namespace.md),
[rules-9](bug-rules-9-removed-limit-keeps-usage.md),
[runbooks-1](bug-runbooks-1-edited-settlement-row.md),
[runner-1](bug-runner-1-follower-lowers-admission-limit.md),
[safety-2](bug-safety-2-init-puts-all-replicas-on-one-host.md),
[safety-3](bug-safety-3-restore-loads-foreign-checkpoint.md),
[scale-1](bug-scale-1-region-loss-raises-latency.md),
[scopes-3](bug-scopes-3-two-expiries-share-one-id.md),
[scopes-10](bug-scopes-10-tenant-redirects-old-refund.md),
[scopes-11](bug-scopes-11-tenant-blocks-old-refunds.md),
[scopes-17](bug-scopes-17-refusals-reveal-any-balance.md),
[seals-3](bug-seals-3-restored-ledger-unrestorable-without-checkpoint.md),
[seeds-1](bug-seeds-1-ids-of-earlier-releases-are-taken-for-a-family.md),
[senders-1](bug-senders-1-edited-row-after-interrupted-import.md),
[sheets-1](bug-sheets-1-read-ranges-hide-earlier-payment.md),
[sheets-4](bug-sheets-4-read-only-directory-omits-settlement-log.md),
[storage-3](bug-storage-3-forged-trailer-pays-twice.md),
[sweep-4](bug-sweep-4-slow-leader-beside-a-follower.md),
[sweep-6](bug-sweep-6-latency-recovers-late.md),
[upgrades-3](bug-upgrades-3-imported-old-refund-is-paid-again.md),
[versions-1](bug-versions-1-forged-prefix-halts-upgrade.md),
[waits-1](bug-waits-1-archived-refund-holds-the-slice-lock.md),
[window-1](bug-window-1-overload-onset-causes-resends.md).

### Gone with a withdrawn feature

[rows-1](bug-rows-1-return-of-demoted-rows.md),
[rows-2](bug-rows-2-node-does-not-recover.md).

### Fixed

[access-1](bug-access-1-paused-gateway-sends-revoked-payment.md),
[access-2](bug-access-2-slow-disks-fail-python-reads.md),
[access-3](bug-access-3-outage-hands-queries-to-empty-indexer.md),
[admission-1](bug-admission-1-stretched-blocks-multiply-memory.md),
[admission-2](bug-admission-2-saturation-exceeds-the-gap-bound.md),
[backup-1](bug-backup-1-stopped-node-backup-not-restorable.md),
[backup-2](bug-backup-2-restore-gives-wrong-supply.md),
[backup-3](bug-backup-3-replay-reverses-freezes.md),
[backup-4](bug-backup-4-lost-object-cannot-be-put-back.md),
[backup-5](bug-backup-5-verify-names-unrestorable-block.md),
[backup-6](bug-backup-6-replay-applies-discarded-operations.md),
[backup-7](bug-backup-7-verify-as-root-blocks-repairs.md),
[backup-8](bug-backup-8-overlapping-create-skips-audit.md),
[backup-9](bug-backup-9-corrupt-backup-hides-intact-one.md),
[backup-10](bug-backup-10-verify-checks-another-ledger.md),
[backup-11](bug-backup-11-row-gives-no-backup-if-voter-stops-first.md),
[backup-12](bug-backup-12-second-restore-reuses-block-numbers.md),
[backup-13](bug-backup-13-recreate-takes-20-s-per-inherited-object.md),
[backup-14](bug-backup-14-unreadable-archive-object-is-never-repaired.md),
[backup-15](bug-backup-15-declare-lost-accepts-intact-blocks.md),
[backup-16](bug-backup-16-killed-node-gives-no-backup.md),
[backup-17](bug-backup-17-replay-times-out-on-lost-blocks.md),
[backup-18](bug-backup-18-create-ignores-timeout-in-stalled-audit.md),
[backup-19](bug-backup-19-future-block-time-silences-backup-alert.md),
[backup-20](bug-backup-20-corrupt-replica-fails-last-cut.md),
[ballots-1](bug-ballots-1-vote-record-stops-older-release.md),
[ballots-2](bug-ballots-2-copied-log-has-votes.md),
[ballots-3](bug-ballots-3-replays-in-reverse-order-lift-freeze.md),
[ballots-4](bug-ballots-4-header-bit-errors-stop-indexer.md),
[ballots-5](bug-ballots-5-minority-ends-indexer-backoff.md),
[bench-1](bug-bench-1-second-run-reports-expiries-of-the-first.md),
[callers-1](bug-callers-1-clickhouse-drop-partition-unnoticed.md),
[callers-2](bug-callers-2-clickhouse-audit-passes-with-lost-rows.md),
[callers-3](bug-callers-3-follow-exits-in-outage.md),
[callers-4](bug-callers-4-export-resume-repeats-rows-with-stderr.md),
[callers-4b](bug-callers-4b-full-stderr-changes-exit-code.md),
[callers-5](bug-callers-5-python-settlement-timestamp-raises.md),
[callers-6](bug-callers-6-export-balances-fails-on-slow-link.md),
[capacity-3](bug-capacity-3-bench-reports-violations-after-outage.md),
[capacity-4](bug-capacity-4-short-halt-stops-loaded-gateway.md),
[capacity-6](bug-capacity-6-unauthenticated-requests-are-unbounded.md),
[capacity-7](bug-capacity-7-lookups-delay-balance-reads.md),
[census-1](bug-census-1-replay-blames-files-for-overflow.md),
[clients-1](bug-clients-1-pay-token-uses-import-id.md),
[clients-2](bug-clients-2-future-reads-stall-gateway.md),
[clients-3](bug-clients-3-rust-read-older-than-seen-commit.md),
[clients-4](bug-clients-4-late-revoke-deletes-rotated-token.md),
[clients-5](bug-clients-5-invalid-batch-takes-gigabytes.md),
[clients-6](bug-clients-6-python-resends-to-same-paused-node.md),
[clients-7](bug-clients-7-forked-python-client-hangs.md),
[clients-8](bug-clients-8-future-index-cursor-blocks-statements.md),
[clients-9](bug-clients-9-python-raises-after-commit.md),
[clients-10](bug-clients-10-refund-repeat-depends-on-leg-order.md),
[clients-11](bug-clients-11-feed-reports-future-block.md),
[clients-13](bug-clients-13-resends-collapse-batch-pacer.md),
[clients-14](bug-clients-14-refund-request-hash-collision.md),
[clients-15](bug-clients-15-python-truncated-headers-not-retried.md),
[clients-16](bug-clients-16-python-timeouts-ignored-on-slow-link.md),
[clients-17](bug-clients-17-revoked-certificate-creates-admin-token.md),
[clients-18](bug-clients-18-close-account-rerun-never-finishes.md),
[clients-19](bug-clients-19-abandoned-batches-bypass-memory-budget.md),
[clocks-1](bug-clocks-1-slow-gateway-accepts-expired-token.md),
[clocks-2](bug-clocks-2-fast-node-fails-valid-credentials.md),
[clocks-3](bug-clocks-3-audit-log-has-leader-clock.md),
[clocks-4](bug-clocks-4-settlement-inherits-another-callers-denial.md),
[clocks-5](bug-clocks-5-repeated-settlement-reveals-amount.md),
[clocks-6](bug-clocks-6-stalled-block-time-removes-memory-bounds.md),
[clocks-7](bug-clocks-7-backup-times-stay-ahead-after-correction.md),
[clocks-8](bug-clocks-8-period-close-fails-after-lost-blocks.md),
[clocks-9](bug-clocks-9-import-check-uses-client-clock.md),
[clocks-10](bug-clocks-10-leader-clock-stops-restore-points.md),
[clocks-11](bug-clocks-11-new-window-moves-block-time-ahead.md),
[clocks-12](bug-clocks-12-halts-accumulate-block-time-lag.md),
[clocks-13](bug-clocks-13-indexer-stalls-after-failed-writeback.md),
[connect-2](bug-connect-2-python-commits-long-key.md),
[connect-3](bug-connect-3-cancelled-retry-task.md),
[connect-5](bug-connect-5-go-tries-each-silent-connection.md),
[connect-6](bug-connect-6-no-failover-after-unknown-results.md),
[connect-7](bug-connect-7-namespace-misses-settlement-log.md),
[connectors-1](bug-connectors-1-sqlite-snapshot-stale-wal.md),
[connectors-2](bug-connectors-2-import-rerun-pays-refused-row.md),
[connectors-3](bug-connectors-3-import-partial-with-low-role.md),
[connectors-4](bug-connectors-4-clickhouse-mixes-two-ledgers.md),
[connectors-5](bug-connectors-5-statement-period-bounds.md),
[connectors-6](bug-connectors-6-export-balances-slow-reader.md),
[connectors-7](bug-connectors-7-rust-index-client-ignores-failover.md),
[connectors-8](bug-connectors-8-clickhouse-audit-hangs.md),
[connectors-9](bug-connectors-9-import-drops-and-misreads-rows.md),
[connectors-10](bug-connectors-10-export-cursor-corrupts-file.md),
[connectors-11](bug-connectors-11-import-ignores-changed-file.md),
[connectors-12](bug-connectors-12-search-omits-opening-mint.md),
[connectors-13](bug-connectors-13-upgraded-clickhouse-misses-loss.md),
[connectors-14](bug-connectors-14-overlapping-import-refuses-valid-row.md),
[connectors-15](bug-connectors-15-lagging-index-blocks-all-reads.md),
[connectors-16](bug-connectors-16-import-check-memory.md),
[connectors-17](bug-connectors-17-export-trusts-rows-after-failed-sync.md),
[connectors-18](bug-connectors-18-empty-indexer-takes-over.md),
[copies-1](bug-copies-1-cancelled-refusals-hide-an-old-refund.md),
[copies-2](bug-copies-2-later-run-replaces-the-paid-spellings.md),
[copies-3](bug-copies-3-second-user-empties-the-copy.md),
[copies-4](bug-copies-4-repeated-seal-calls-the-archive-complete.md),
[core-1](bug-core-1-row-clock-freezes-block-time.md),
[core-2](bug-core-2-long-interval-snapshot-never-finishes.md),
[digests-1](bug-digests-1-five-rows-needed-follower-holds-watermark.md),
[digests-2](bug-digests-2-returning-row-mixes-tied-rounds.md),
[digests-3](bug-digests-3-read-returns-corrupt-balance.md),
[digests-5](bug-digests-5-snapshot-copies-corrupt-balance.md),
[digests-6](bug-digests-6-verified-block-sends-wrong-rounds.md),
[disks-1](bug-disks-1-wrong-supply-backup-unrestorable.md),
[earlier-1](bug-earlier-1-status-omits-changed-clickhouse-table.md),
[edges-1](bug-edges-1-feed-page-never-returns.md),
[edges-2](bug-edges-2-own-hosts-line-hides-ipv6-name.md),
[edges-3](bug-edges-3-dead-name-expires-pins.md),
[edges-4](bug-edges-4-python-never-connects-with-silent-name-server.md),
[edges-5](bug-edges-5-s3-archive-stops-with-silent-name-server.md),
[edges-6](bug-edges-6-moves-without-spare-replica-stop-commits.md),
[edges-7](bug-edges-7-clickhouse-lookup-per-statement.md),
[feeds-1](bug-feeds-1-deep-refund-waits-for-flush-slots.md),
[feeds-2](bug-feeds-2-truncated-index-stops-indexer.md),
[feeds-3](bug-feeds-3-wide-id-loses-zeros.md),
[feeds-4](bug-feeds-4-reads-stay-at-paused-indexer.md),
[feeds-5](bug-feeds-5-partitioned-node-renews-token-lease.md),
[files-1](bug-files-1-transient-eio-deletes-all-restore-points.md),
[files-2](bug-files-2-recreate-fails-for-inherited-history.md),
[files-3](bug-files-3-no-declaration-for-offline-backup-history.md),
[files-4](bug-files-4-corrupt-retries-stall-other-callers.md),
[files-5](bug-files-5-transient-eio-overwrites-id-list.md),
[files-6](bug-files-6-failed-lchown-fails-archive-write.md),
[final-1](bug-final-1-denied-settlement-of-own-capture-is-not-found.md),
[flaky-2](bug-flaky-2-national-test-needs-a-lucky-seed.md),
[forgery-1](bug-forgery-1-new-loss-declaration-is-ignored.md),
[forgery-2](bug-forgery-2-forged-index-trailer-pays-twice.md),
[forgery-3](bug-forgery-3-declaration-outlives-election.md),
[forgery-4](bug-forgery-4-distant-voters-elect-no-leader.md),
[forks-1](bug-forks-1-snapshot-comparison-needs-archive.md),
[forks-2](bug-forks-2-differing-history-never-tries-other-sibling.md),
[frames-1](bug-frames-1-abandoned-batches-starve-their-retries.md),
[frames-2](bug-frames-2-url-account-reads-bypass-the-memory-budget.md),
[frames-3](bug-frames-3-early-rejection-is-lost-over-http2.md),
[frames-4](bug-frames-4-feed-pages-block-a-gateway-thread.md),
[halts-1](bug-halts-1-import-reattaches-diverged-segments.md),
[heads-1](bug-heads-1-leader-change-halts-ledger-in-archive-outage.md),
[heads-2](bug-heads-2-unreadable-identity-skips-actor-migration.md),
[heads-3](bug-heads-3-read-error-deletes-only-id-index.md),
[heads-4](bug-heads-4-backup-needs-overwrite-permission.md),
[heads-5](bug-heads-5-verify-passes-below-reported-block.md),
[heads-6](bug-heads-6-long-blocks-hide-pause-from-new-leader.md),
[heads-7](bug-heads-7-no-handover-with-slow-archive.md),
[history-1, status overstates restorable](bug-history-1-status-overstates-restorable-block.md),
[history-2](bug-history-2-lookup-mixes-two-holds.md),
[holders-1](bug-holders-1-old-majority-keeps-stale-declaration.md),
[independent-3](bug-independent-3-refunds-use-period-caps.md),
[keys-1](bug-keys-1-stale-attempt-replaces-settlement-id.md),
[keys-2](bug-keys-2-respelled-key-with-reassigned-id.md),
[keys-3](bug-keys-3-import-total-of-reassigned-refund.md),
[known-2](bug-known-2-resent-patch-undoes-later-change.md),
[known-3](bug-known-3-tied-replicas-answer.md),
[known-4](bug-known-4-follower-votes-unchecked.md),
[known-5](bug-known-5-diverged-after-catch-up-never-stops.md),
[known-7](bug-known-7-retry-before-replay-refunds-twice.md),
[known-8](bug-known-8-killed-replay-leaves-limits-lifted.md),
[known-9](bug-known-9-old-index-store-gives-wrong-balance.md),
[known-11](bug-known-11-status-misreports.md),
[known-12](bug-known-12-check-misjudges-incomplete-history.md),
[known-13](bug-known-13-moved-segments-logged-as-corrupt.md),
[known-14](bug-known-14-overload-stops-commits.md),
[known-15](bug-known-15-emptied-node-stays-unready.md),
[known-17](bug-known-17-overloaded-follower-halts-commits.md),
[known-18](bug-known-18-collapse-outlasts-stalls.md),
[known-22](bug-known-22-delayed-messages-postpone-election.md),
[known-23](bug-known-23-idle-gateway-loses-replaced-cluster.md),
[known-24](bug-known-24-bulk-batches-delay-other-tokens.md),
[known-25](bug-known-25-indexers-replace-each-other.md),
[known-28](bug-known-28-clickhouse-password-in-clear.md),
[known-29](bug-known-29-bootstrap-does-not-wait.md),
[last-1](bug-last-1-unwritable-copy-is-skipped.md),
[last-3](bug-last-3-oversized-id-ends-the-copy.md),
[last-4](bug-last-4-token-without-transfers-blocks-old-refund.md),
[lead-4](bug-lead-4-corrupt-seal-is-ignored.md),
[leaders-1](bug-leaders-1-full-disk-beside-follower-pauses-commits.md),
[leaders-2](bug-leaders-2-second-credential-holds-limit-at-its-floor.md),
[leaders-3](bug-leaders-3-vote-goes-to-dead-voter.md),
[leaders-4](bug-leaders-4-idle-client-stops-pinging.md),
[leaders-5](bug-leaders-5-loss-declaration-on-one-node.md),
[leads-1](bug-leads-1-follower-vote-finishes-move-loses-blocks.md),
[leads-2](bug-leads-2-paused-non-voter-consumes-handover.md),
[leads-3](bug-leads-3-recovery-outruns-newer-non-voter.md),
[leads-4](bug-leads-4-full-destination-blocks-rereplication.md),
[leads-5](bug-leads-5-token-fetch-timeout-fails-all-http.md),
[leads-6](bug-leads-6-leadership-alternates-with-slow-voter.md),
[leases-2](bug-leases-2-expiring-admin-cannot-declare-archive-gone.md),
[leases-3](bug-leases-3-returned-voter-stays-declared-lost.md),
[libraries-1](bug-libraries-1-lookup-returns-another-namespace.md),
[libraries-2](bug-libraries-2-asyncio-client-hangs-after-cancellation.md),
[libraries-3](bug-libraries-3-typescript-pool-queue-ignores-timeouts.md),
[libraries-4](bug-libraries-4-idempotency-key-white-space-pays-twice.md),
[libraries-5](bug-libraries-5-go-error-after-commit.md),
[libraries-7](bug-libraries-7-resend-unknown-refuses-then-commits.md),
[libraries-8](bug-libraries-8-go-ended-context-is-invalid.md),
[libraries-9](bug-libraries-9-merged-lookups-share-their-legs.md),
[libraries-10](bug-libraries-10-python-settlement-raises-after-commit.md),
[libraries-11](bug-libraries-11-aborted-partial-refund-refunds-everything.md),
[libraries-12](bug-libraries-12-go-jsonv2-pays-under-another-id.md),
[limits-2](bug-limits-2-node-file-exceeds-credential-size.md),
[limits-7](bug-limits-7-deep-capture-chain-cannot-be-refunded.md),
[limits-9](bug-limits-9-audit-pauses-commits.md),
[lineages-1](bug-lineages-1-replay-drops-lineage-of-row.md),
[lineages-2](bug-lineages-2-repeat-refuses-later-feed.md),
[lineages-3](bug-lineages-3-idle-restore-refuses-rows-of-another.md),
[links-1](bug-links-1-repeat-with-other-files-lifts-freeze.md),
[links-2](bug-links-2-replay-rejects-skipped-update.md),
[links-3](bug-links-3-shared-slow-link-carries-copies.md),
[listed-12](bug-listed-12-copy-during-sqlite-checkpoint.md),
[listed-13](bug-listed-13-chain-of-sweeps-commits-too-little.md),
[listed-14](bug-listed-14-memos-print-alike.md),
[listed-20](bug-listed-20-systemd-unit-misses-renewals.md),
[losses-1](bug-losses-1-future-loss-declaration-pays-twice.md),
[losses-2](bug-losses-2-forged-version-stops-all-nodes.md),
[losses-3](bug-losses-3-lost-mount-becomes-the-archive.md),
[losses-4](bug-losses-4-first-log-segment-accepts-forged-records.md),
[losses-5](bug-losses-5-upload-recreates-missing-archive-directory.md),
[losses-6](bug-losses-6-new-node-certificate-called-revoked.md),
[manuals-1](bug-manuals-1-new-client-option-breaks-literals.md),
[manuals-2](bug-manuals-2-changes-lack-upgrade-steps.md),
[manuals-3](bug-manuals-3-node-add-chooses-removed-id.md),
[manuals-4](bug-manuals-4-replay-cancels-keyless-creation.md),
[manuals-5](bug-manuals-5-older-index-stops-at-declared-loss.md),
[migration-4](bug-migration-4-restore-into-older-deployment-aborts.md),
[migration-5](bug-migration-5-node-file-exceeds-credential-size.md),
[migration-6](bug-migration-6-old-refunds-bypass-memory-budget.md),
[migration-8](bug-migration-8-locked-ledger-starts-with-no-release.md),
[migration-9](bug-migration-9-local-start-checks-first-min-block-interval.md),
[migration-10](bug-migration-10-upgrade-extends-outdated-archive.md),
[money-1](bug-money-1-message-completes-partial-row.md),
[money-2](bug-money-2-followed-export-waits-after-restore.md),
[money-3](bug-money-3-keyless-creation-commits-after-cancel.md),
[money-4](bug-money-4-rows-with-asset-id-dropped-as-titles.md),
[newcomer-1](bug-newcomer-1-renewal-changes-file-owner.md),
[newcomer-2](bug-newcomer-2-import-frees-held-funds.md),
[newcomer-3](bug-newcomer-3-declared-loss-does-not-prevent-halt.md),
[newcomer-4](bug-newcomer-4-resend-after-restore-pays-order-twice.md),
[newcomer-5](bug-newcomer-5-repeated-rehearsal-restores-nothing.md),
[onset-1](bug-onset-1-command-answered-before-its-configuration.md),
[operator-1](bug-operator-1-declare-lost-unroutable-after-replacement.md),
[operator-2](bug-operator-2-revoked-token-reads-later-payments.md),
[operator-3](bug-operator-3-tolerates-ignores-failed-link.md),
[operator-4](bug-operator-4-init-overwrites-lineage.md),
[operator-5](bug-operator-5-snapshot-keeps-diverged-history-pays-twice.md),
[operator-6](bug-operator-6-divergence-alert-misses-outvoted-node.md),
[operator-7](bug-operator-7-partitioned-node-serves-revoked-certificate.md),
[operator-8](bug-operator-8-one-wrong-directory-halts-ledger-permanently.md),
[operator-9](bug-operator-9-full-disks-no-halt-alert.md),
[operator-10](bug-operator-10-local-start-fails-after-node-remove.md),
[operator-11](bug-operator-11-node-remove-blocked-by-unrelated-node.md),
[operator-12](bug-operator-12-tolerance-alert-forgets-down-rows.md),
[operator-13](bug-operator-13-node-add-drops-archive.md),
[operator-14](bug-operator-14-isolated-seed-hides-replaced-cluster.md),
[operator-15](bug-operator-15-move-skips-verification-under-rules-2.md),
[orders-1](bug-orders-1-own-feed-lets-replay-lift-freeze.md),
[orders-2](bug-orders-2-second-replay-cannot-be-repeated.md),
[orders-3](bug-orders-3-suspension-overwrites-added-update.md),
[orders-4](bug-orders-4-replay-reverses-update-of-caller.md),
[orders-6](bug-orders-6-skipped-update-reverses-restored-one.md),
[overload-1](bug-overload-1-elections-raise-admission-limit.md),
[parents-1](bug-parents-1-hidden-refusals-make-lists-unreadable.md),
[parents-2](bug-parents-2-command-on-fast-node-extends-expiry.md),
[parents-4](bug-parents-4-excessive-capture-waits-for-the-archive.md),
[parsers-2](bug-parsers-2-bulk-token-causes-429-for-another.md),
[portals-1](bug-portals-1-truncated-body-is-called-invalid.md),
[portals-2](bug-portals-2-corrupt-schema-stops-indexer.md),
[portals-3](bug-portals-3-backoff-delays-indexer-failover.md),
[portals-4](bug-portals-4-closing-recipe-leaves-account-open.md),
[portals-5](bug-portals-5-export-resends-pages-on-a-slow-link.md),
[production-1](bug-production-1-two-failed-nodes-collapse-throughput.md),
[readers-1](bug-readers-1-respelled-settlement-key.md),
[readers-2](bug-readers-2-rows-without-an-amount.md),
[readers-3](bug-readers-3-namespace-cannot-import-settlements.md),
[readers-4](bug-readers-4-import-with-read-ranges-panics.md),
[readers-6](bug-readers-6-import-exits-0-with-unpaid-rows.md),
[readers-7](bug-readers-7-import-check-ignores-settlement-ranges.md),
[readers-8](bug-readers-8-memo-after-semicolon-is-formula.md),
[readers-9](bug-readers-9-split-number-before-last-amount.md),
[readers-10](bug-readers-10-reversed-statement-period-accepted.md),
[readers-11](bug-readers-11-hold-row-with-missing-payee-commits.md),
[readers-12](bug-readers-12-release-breaks-file-order.md),
[readers-13](bug-readers-13-lookup-of-lost-payment-hangs.md),
[readers-14](bug-readers-14-abandoned-lookups-leak-memory.md),
[readers-15](bug-readers-15-import-misses-refund-keys-of-0.4.0.md),
[record-2](bug-record-2-archived-lookup-fails-other-callers.md),
[record-3](bug-record-3-archived-feed-stalls-live-feed.md),
[recovery-1](bug-recovery-1-read-error-at-start-discards-history.md),
[recovery-2](bug-recovery-2-expiring-hold-causes-empty-cuts.md),
[recovery-3](bug-recovery-3-unread-log-segment-is-deleted.md),
[relays-1](bug-relays-1-long-polls-lock-out-all-payments.md),
[relays-1](bug-relays-1-second-relay-misses-the-cut.md),
[relays-2](bug-relays-2-slow-reader-blocks-all-lookups.md),
[relays-3](bug-relays-3-asset-list-delays-all-payments.md),
[relays-4](bug-relays-4-sliced-batches-collapse-under-library-timeouts.md),
[relays-5](bug-relays-5-cancelled-lookups-exceed-the-memory-budget.md),
[release-2](bug-release-2-upgrade-step-waits-for-stopped-indexer.md),
[replays-1](bug-replays-1-replayed-suspension-has-no-period.md),
[replays-2](bug-replays-2-cut-feed-leaves-limits-lifted.md),
[replays-3](bug-replays-3-advised-repeat-cannot-unlock.md),
[replication-1](bug-replication-1-failed-row-never-substituted.md),
[replication-2](bug-replication-2-restart-halts-beside-full-disk-voter.md),
[replication-3](bug-replication-3-routes-frozen-after-aborted-transfer.md),
[replication-4](bug-replication-4-restart-halts-beside-one-failed-link.md),
[replication-6](bug-replication-6-log-recycling-stalls-short-blocks.md),
[replication-7](bug-replication-7-removing-voter-never-rejoins.md),
[replication-8](bug-replication-8-only-submission-marked-replayed.md),
[reports-1](bug-reports-1-slow-dns-blocks-all-connections.md),
[reports-2](bug-reports-2-blocked-log-halts-ledger.md),
[reports-4](bug-reports-4-ipv6-host-name-unreachable.md),
[reports-5](bug-reports-5-clickhouse-ttl-gives-wrong-balances.md),
[reports-7](bug-reports-7-truncated-s3-listing-restores-old-block.md),
[reports-8](bug-reports-8-http-proxy-receives-archive-unencrypted.md),
[reports-11](bug-reports-11-java-client-cannot-refund.md),
[reports-20](bug-reports-20-readyz-rejects-options.md),
[reports-21](bug-reports-21-small-data-frames-close-connection.md),
[reports-22](bug-reports-22-renewal-replaces-symbolic-link.md),
[reports-24](bug-reports-24-http2-window-fails-go-batches.md),
[reports-25](bug-reports-25-http2-ignores-expect-continue.md),
[reports-26](bug-reports-26-stopping-gateway-truncates-replies.md),
[reports-27](bug-reports-27-date-with-time-zone-is-read-as-utc.md),
[reports-28](bug-reports-28-busy-http2-connection-is-evicted.md),
[reports-29](bug-reports-29-openapi-permits-empty-lookup-id.md),
[reports-30](bug-reports-30-failed-retire-cannot-be-repeated.md),
[reports-31](bug-reports-31-long-url-closes-http2-connection.md),
[reread-1](bug-reread-1-pass-delays-checkpoint-replacement.md),
[respell-1](bug-respell-1-forged-records-block-old-refund.md),
[respell-2](bug-respell-2-foreign-record-listed-as-settlement.md),
[restores-1](bug-restores-1-partly-replayed-ledger-reverses-freeze.md),
[restores-2](bug-restores-2-abandoned-restore-makes-lost-rows-discarded.md),
[restores-3](bug-restores-3-old-init-restores-without-lock.md),
[restores-4](bug-restores-4-quoted-title-is-rejected.md),
[restores-5](bug-restores-5-lock-hides-outcomes-of-repeats.md),
[restores-6](bug-restores-6-export-cannot-resume-in-append-only-file.md),
[restores-7](bug-restores-7-followed-export-waits-at-lost-block.md),
[restores-lead-6](bug-restores-lead-6-skip-invalid-skips-forbidden-rows.md),
[review-1](bug-review-1-reads-keep-restarted-voter-out.md),
[review-2](bug-review-2-short-blocks-defeat-audit-pin.md),
[review-3](bug-review-3-certificate-lifetime-limit.md),
[review-4](bug-review-4-needed-node-follows-although-it-keeps-up.md),
[review-5](bug-review-5-audit-skips-slow-node.md),
[review-6](bug-review-6-bench-ignores-timeout.md),
[round-trip-of-an-outage](bug-sweep-round-trip-of-an-outage.md),
[rounds-1](bug-rounds-1-digest-request-to-failed-sibling.md),
[rounds-2](bug-rounds-2-three-hops-per-round.md),
[rounds-3](bug-rounds-3-stalling-follower-delays-payments.md),
[rules-1](bug-rules-1-large-family-halts-ledger.md),
[rules-2](bug-rules-2-family-lookup-exhausts-memory.md),
[rules-3](bug-rules-3-count-limit-under-old-rules-ends-ledger.md),
[rules-6](bug-rules-6-contested-key-never-resolves.md),
[rules-7](bug-rules-7-refusals-exhaust-all-replicas.md),
[rules-8](bug-rules-8-valid-capture-contended.md),
[rules-11](bug-rules-11-close-account-never-returns.md),
[runner-2](bug-runner-2-outvoted-node-keeps-running.md),
[safety-1](bug-safety-1-copy-confirms-diverged-replica.md),
[safety-10](bug-safety-10-empty-id-list-pays-twice.md),
[safety-11](bug-safety-11-trial-restore-supersedes-backup.md),
[safety-12](bug-safety-12-restored-ledger-ignores-lost-min-block.md),
[scopes-1](bug-scopes-1-scoped-certificate-repeats-old-refund.md),
[scopes-2](bug-scopes-2-expiring-admin-cannot-end-a-halt.md),
[scopes-4](bug-scopes-4-wrong-leg-index.md),
[scopes-5](bug-scopes-5-hidden-leg-of-capture-is-readable.md),
[scopes-7](bug-scopes-7-scoped-feed-pages-bypass-memory-budget.md),
[scopes-8](bug-scopes-8-hold-lookups-bypass-memory-budget.md),
[scopes-9](bug-scopes-9-scoped-feed-scan-delays-payments.md),
[scopes-12](bug-scopes-12-cancel-of-ledger-id-answers-cancelled.md),
[scopes-13](bug-scopes-13-cancel-reveals-hidden-outcome.md),
[scopes-15](bug-scopes-15-renewed-file-is-never-read-again.md),
[scopes-18](bug-scopes-18-settlement-shows-its-hidden-parent.md),
[scopes-19](bug-scopes-19-refusal-confirms-a-hidden-account.md),
[seals-1](bug-seals-1-plain-bootstrap-founds-refused-restore.md),
[seals-2](bug-seals-2-one-unmounted-node-halts-restart.md),
[seals-4](bug-seals-4-earlier-block-restored-with-later-time.md),
[seals-5](bug-seals-5-second-restore-reuses-block-numbers.md),
[seals-6](bug-seals-6-leader-deletes-tails-of-outdated-copy.md),
[seals-7](bug-seals-7-restore-of-a-rehearsal-seals-production.md),
[seals-8](bug-seals-8-verify-accepts-missing-tail-or-point.md),
[seals-9](bug-seals-9-open-hold-waits-for-the-archive.md),
[seals-10](bug-seals-10-leader-without-archive-ignores-seal.md),
[seals-11](bug-seals-11-offline-backup-prefers-a-forked-copy.md),
[seals-12](bug-seals-12-resumed-cluster-commits-after-its-seal.md),
[senders-2](bug-senders-2-import-accepts-ledger-wide-id.md),
[senders-3](bug-senders-3-cancel-without-a-body-gets-408.md),
[sheets-2](bug-sheets-2-resumed-export-repeats-rows-after-upgrade.md),
[sheets-3](bug-sheets-3-typescript-queue-does-not-fail-over.md),
[simulator-1](bug-simulator-1-gap-beside-distant-node.md),
[simulator-2](bug-simulator-2-partial-response-cancels-retry.md),
[snapshots-1](bug-snapshots-1-stale-source-is-asked-again.md),
[spills-1](bug-spills-1-inherited-lock-misses-later-suspensions.md),
[spills-2](bug-spills-2-lock-hash-ignores-the-replayed-block.md),
[spills-3](bug-spills-3-later-feed-has-no-update-order.md),
[stalls-1](bug-stalls-1-export-stays-at-slow-node.md),
[stalls-2](bug-stalls-2-third-replay-lifts-freeze.md),
[storage-1](bug-storage-1-colliding-ids-stop-all-nodes.md),
[storage-2](bug-storage-2-two-counters-scan-all-history.md),
[storage-4](bug-storage-4-repair-widens-dense-ranges.md),
[storage-5](bug-storage-5-corrupt-block-fails-other-ids.md),
[storage-6](bug-storage-6-idle-log-index-memory.md),
[storage-7](bug-storage-7-bad-sector-exits-node.md),
[stores-1](bug-stores-1-clickhouse-clear-column-unnoticed.md),
[stress-1](bug-stress-1-catch-up-collapses-siblings.md),
[stress-2](bug-stress-2-network-overload-bypass-storm.md),
[stress-3](bug-stress-3-slow-node-unbounded-memory.md),
[stress-4](bug-stress-4-disk-overload-raises-admission-limit.md),
[stress-5](bug-stress-5-burst-leaves-permanent-congestion.md),
[stress-6](bug-stress-6-admission-limit-spike-after-restart.md),
[suspects-1](bug-suspects-1-python-never-tries-second-address.md),
[sweep-1](bug-sweep-1-clients-return-to-a-slow-node.md),
[sweep-2](bug-sweep-2-late-replica-with-one-sibling-keeps-its-clients.md),
[sweep-3](bug-sweep-3-new-digests-postpone-the-resend.md),
[sweep-5](bug-sweep-5-simulated-operator-omits-a-loss.md),
[sweep-7](bug-sweep-7-move-check-cannot-read-a-diverged-node.md),
[sweep-8](bug-sweep-8-verification-batch-exceeds-the-log-queue.md),
[sweep-9](bug-sweep-9-joining-node-keeps-foreign-entries.md),
[sweep-10](bug-sweep-10-audit-query-exceeds-the-key-limit.md),
[sweep-11](bug-sweep-11-checker-omits-states-between-updates.md),
[sweep-12](bug-sweep-12-snapshot-loop-beside-a-dead-sibling.md),
[sweep-13](bug-sweep-13-false-alarm-of-a-miscomputing-node.md),
[sweep-14](bug-sweep-14-halted-replica-drops-fetched-entries.md),
[sweep-15](bug-sweep-15-checkpoint-check-of-a-miscomputed-block.md),
[tails-1](bug-tails-1-forged-directory-extends-a-filter.md),
[tally-1](bug-tally-1-python-raises-on-reset-connection.md),
[tally-2](bug-tally-2-invalid-capture-commits-later.md),
[tally-asset](bug-tally-asset-code-equals-another-id.md),
[tenants-1](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md),
[tenants-2](bug-tenants-2-two-holds-share-an-expiry-id.md),
[tenants-3](bug-tenants-3-settlement-request-reveals-hidden-legs.md),
[throttle-1](bug-throttle-1-latency-spikes-hold-throughput-down.md),
[throttle-2](bug-throttle-2-recovery-budget-falls-to-its-floor.md),
[throttle-3](bug-throttle-3-elections-still-raise-admission-limit.md),
[ties-1](bug-ties-1-backlog-drains-slowly.md),
[tokens-1](bug-tokens-1-loss-declaration-outlives-outage.md),
[tokens-2](bug-tokens-2-distant-gateway-commits-nothing.md),
[tools-1](bug-tools-1-revocation-impossible-during-shard-halt.md),
[tools-2](bug-tools-2-timed-out-admin-command-applies.md),
[tools-3](bug-tools-3-appended-node-setting-is-ignored.md),
[tools-4](bug-tools-4-followed-export-exits-in-outage.md),
[tools-6](bug-tools-6-clean-stop-backup-lacks-confirmed-payments.md),
[tools-7](bug-tools-7-restore-reports-error-of-earlier-attempt.md),
[tools-8](bug-tools-8-resumed-export-repeats-rows.md),
[tools-9](bug-tools-9-no-offline-backup-after-declared-loss.md),
[tools-10](bug-tools-10-lost-index-prevents-offline-backup.md),
[upgrade-1](bug-upgrade-1-old-gateway-refuses-identical-refund-retry.md),
[upgrade-2](bug-upgrade-2-mixed-versions-defer-recovery-to-each-other.md),
[upgrades-1](bug-upgrades-1-halted-ledger-with-two-senders.md),
[upgrades-2](bug-upgrades-2-empty-node-copies-history-without-actors.md),
[upkeep-1](bug-upkeep-1-slow-s3-stalls-the-backup.md),
[voters-1](bug-voters-1-full-disks-fence-running-majority.md),
[voters-2](bug-voters-2-handover-goes-to-stale-leader.md),
[voters-3](bug-voters-3-full-voter-without-replicas-is-healthy.md),
[voters-4](bug-voters-4-slow-fsyncs-collapse-admission-window.md),
[voters-5](bug-voters-5-deleted-spare-file-exits-node.md),
[waits-2](bug-waits-2-split-lookup-multiplies-archive-reads.md),
[waits-3](bug-waits-3-huge-wait-aborts-the-node.md),
[wallet-1](bug-wallet-1-captured-leg-is-not-netted.md),
[wallet-2](bug-wallet-2-large-family-stalls-its-shard.md),
[wallet-3](bug-wallet-3-idle-http2-connection-delays-stop.md),
[wallet-4](bug-wallet-4-caller-states-legacy-remainder.md),
[window-2](bug-window-2-saturated-links-pause-commits.md).
