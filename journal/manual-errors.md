# Errors of the manual of 0.5.0

Two testers, both models, listed 20 contradictions between documents (D1 to D20) and 27 differences between the manual and the binary of `14d9c165`.
The developer `manual`, a model, checked each against the documents and the binary of `069100bb`. *Earlier* means that it was already gone there.

## Contradictions

| Item | The two statements | Resolution |
| --- | --- | --- |
| D1 | Certificates never expire; they expire after 730 days. | Earlier |
| D2 | Caps and freezes apply to every leg; holds, sweeps and refunds have exceptions. | Concepts links to the exceptions. |
| D3 | Payments never wait for the archive; a restart and old IDs do. | Backup, Concepts and Operations name both cases. |
| D4 | Every refusal is stored; four refusals of settlements are not. | Concepts names the exception, and the feed has every *stored* operation. |
| D5 | A cancel resolves `unknown`; a key cannot be cancelled. | Concepts names the exception. |
| D6 | Every result has two executions; one replica answers a read. | Earlier |
| D7 | An ID is unique in the cluster; each namespace has its own. | Four documents now say "namespace". |
| D8 | The columns of account files | Earlier |
| D9 | An expiry within 5 s; within three blocks, which can take 30 s | Holds has both bounds. A release needs a block, so 5 s is impossible with blocks of 10 s. |
| D10 | An account outside the ranges gets 403; a settlement is `invalid`, and a read 404. | 403 is stated for writes, with links to the exceptions. |
| D11 | A feed page is empty only at the end; with read ranges also before it. | Earlier |
| D12 | A revoked certificate is rejected everywhere; a node without a quorum gives its status. | The Rust reference says "no ledger data". The rest is [known-27](bug-known-27-starting-node-gives-status-to-revoked-certificate.md). |
| D13 | An error has stored nothing; Python's `ApiError` 200 may have. | Earlier: Python resends. TypeScript's README now also warns of earlier calls. |
| D14 | Rules version 4; 5 | Earlier |
| D15 | 60 shards cannot use over 24 machines; they did on 48. | Only the cause remains: a row executes on one core per shard. |
| D16 | 45 bytes per account; 67 to 90 | The first was the executor alone, and the second a loaded node. Only the second remains. |
| D17 | Random IDs per MiB | Earlier |
| D18 | Who reads old settlements | Earlier |
| D19 | 1,000 captures; more if the last takes the remainder | Holds links to the one statement. |
| D20 | Which tests have clock faults | Earlier |

## Differences from the binary

| Item | Error | Resolution |
| --- | --- | --- |
| 1 | The systemd unit could not read a renewed node file. | Earlier ([newcomer-1](bug-newcomer-1-renewal-changes-file-owner.md)) |
| 2 | `certificate renew` needed a profile. | Code. Test: `renewal_needs_no_profile` |
| 3 | A renewal reverted edits on the hosts. | Operations and Credentials say to edit the deployment's copy too. |
| 4 | The example `certificate renew checkout.toml` named no existing file. | The example has the deployment's path. |
| 5 | `certificate list` shows `never` for a certificate of 730 days. | Credentials says that it shows `--expires-in`. A renewal needs no cluster, so the cluster cannot know the other date. |
| 6 | The audit log lacks rotations, restores and a repeated `certificate issue`. | Credentials says so. None is a command that changes the sequencer's state. |
| 7 | A certificate's name could be issued with another role. | Code: the command refuses. The sequencer still accepts it, because it must replay 0.5.0's log with equal results. Test: `certificate_works_only_within_its_role`. A revoked token's name stays reusable, because programs may rotate a token that way, and Credentials says so. |
| 8 | The close of a day needs all accounts. | Credentials lists it. |
| 9 | `payment get` omitted the actor. | Code. Test: the table in `first_day.rs` |
| 10 | `keep` bounds the available balance, not the balance. | Concepts, the help and the three libraries say so. Moving held funds would break the floor. |
| 11 | After a restore, the skipped blocks counted as the archive's lag. | Code. Test: `messages_of_a_first_and_a_second_restore_name_only_real_losses` |
| 12 | `local start` named XTS for a restored ledger. | Code: it names no asset. |
| 13 | The restore of a sealed ledger said that outcomes are lost. | Code: only with `--accept-loss-after`. The test of 11. Backup says that blocks after a seal are empty. |
| 14 | A second restore did not always name the successor that it would end. | Code: the error names every such ledger. The test of 11. |
| 15 | `backup list` had one block under two dates. | Code: a block is listed once, with its earlier time. Test: `block_with_two_restore_points_is_listed_with_the_earlier_time`. A point records only the time of its last cut, so a block that is first archived after a downtime is still late, as Backup says. |
| 16 | "Resend it" was unsafe advice for another namespace's payment. | Code: the three messages name the namespace. Test: the table in `first_day.rs` |
| 17 | A library found a payment of `global` by its UUID, but could not settle it. | Earlier: both need `ledger:UUID`. Credentials says that libraries cannot settle it. |
| 18 | Python's `unknown` on a sealed ledger had no reason. | "No attempt was made" did not recur, but the message had only the status. It now has the reply, like Go's and TypeScript's. |
| 19 | `import payments --help` lacked kinds and columns. | Earlier |
| 20 | A dry run prints only 100 refusals. | The help and Command line say so, and name `--results`. |
| 21 | `omitted_leg_count` is not the last column. | Command line gives its position. Moving it would break the readers of 0.5.0's files. |
| 22 | An `assert` of the recipes failed in a rerun. | The page says that each `assert` shows the first run's result. Without their comparisons, a second run changed no balance. |
| 23 | An ambiguous refund has the `field` `leg`, not `legs`. | Code: the message names `legs`. The field is unchanged for existing callers. |
| 24 | A missing or malformed query parameter had no `field`. | Code. Test: `missing_repeated_or_malformed_query_parameter_is_the_field_of_its_error` |
| 25 | A past balance takes no `min_block`. | Statements says so. An index that is behind the requested block cannot answer. |
| 26 | The advice to append `?credentials=instance` broke a URL with a query. | Code: it names the parameter. |
| 27 | `cut_arrival_micros` is a large negative number. | The help says that its origin is arbitrary. Only differences are used. |

## The examples

These ran on the binary of `069100bb`, in a private network namespace. Hosts became loopback addresses, the S3 URL a directory, and future dates past ones.

| Examples of `14d9c165` | Result |
| --- | --- |
| The commands, CSV files and HTTP requests of the README, HTTP API, Command line, Concepts, Holds, Settlements, Limits, Credentials, Statements and Backup | All work, except item 4. |
| Operations and Statements: a deployment, a gateway, five indexers, traces, two replacements of nodes, and a rotation of the authority | All work. |
| The recipes, and the READMEs of Python, Go and TypeScript, with today's libraries | All work. |
| The Rust example, and short runs of the simulator and of `simulate-load`, whose sources are nearly unchanged | All work. |
| `bench`, `check`, `audit` and `scripts/benchmark-local.sh`, at up to 5,000 payments/s for a few seconds | No violation |
| The options of every command, the metrics' names, the fields of `status --json`, and the OpenAPI document, compared with the binary of 0.5.0 | Nothing is removed. A refund's `legs` has another schema, which the changelog's step for Java covers. |

Of today's further examples, `--use-authority`, `/v1/balances/lookup` and the recipes ran. Every link and anchor of the manual and the journal resolves.

Not run: the ClickHouse indexer, the systemd unit, the installations from git and of the Rust crates, the benchmarks at their stated sizes, `benchmark-history.sh` and `benchmark-tigerbeetle.sh`.
`archive declare-lost` and `node declare-lost` ran only as far as their refusals on a healthy cluster.
