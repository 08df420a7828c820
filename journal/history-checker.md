# The history checker

## Problem

P1 to P6 must be checked from what clients sent and received, for tens of millions of events, by
code that shares no rule with the executor. Some outcomes are unknown, and a check must never
report a violation that did not happen.

## Options

| Option | Verdict |
| --- | --- |
| Search for a valid order, as a linearizability checker does | Not built. Every outcome and read names its block, so the order is given and no search is needed. |
| Execute the payments again and compare outcomes | Not built. It copies the executor's priority and grant rules, and with them their bugs. Clients also do not know a payment's position. |
| Replay the reported outcomes, and test each against the limits | Chosen. It accepts any executor that keeps the promises, so the grant rule can change without a change here. |

The checker was written from the specification alone, without reading the executor.

## Decisions

- **Events are self-contained and unordered.** A submission carries its operation and its result; a
  read carries the newest block that its client had seen. Files from several clients merge by
  concatenation, and need no clock. The tests check each history in both directions.
- **An unknown outcome excludes the accounts that it names.** The alternative, a range of possible
  balances per account, checks more but weakens P6 just the same. Recorders resolve their unknown
  results by a resend, a cancel or a lookup instead, and the report counts what stayed unresolved.
- **Limits are a range.** Two updates of one account in one block apply in an order that no client
  sees. Commits are checked against the loosest result and refusals against the strictest, until a
  read shows the real one.
- **A refusal's reason is checked at both ends of its block.** A payment can be refused in the first
  pass, when less allowance was used than at the end. So a reason is accepted if it holds at the end,
  and no reason that comes before it (by account, then missing, asset, frozen, floor or ceiling,
  cap) held already at the start.
- **A history can start from a scan.** A benchmark on a used cluster records its opening balances,
  so it needs no earlier history.

## Cost

`cargo run --release -p mergeledger-checker --example check_speed`: 30M payments on 4M accounts, one
thread, on a 32-core machine under other load (load average about 30), one run each.

| Version | Time |
| --- | --- |
| A block's payments replayed in ID order (under `perf record`) | 95 s |
| In recording order, which is their order in memory | 78 s, 6.3 GB at the peak |

Files are parsed in parallel; the replay is not.

## Not checked

- Liveness: the report counts unresolved IDs and `contended` refusals, and the caller decides.
- The asset registry: `asset_not_found` is accepted for any asset that has no account yet.
- Roles: an invalid or forbidden attempt only has to leave no trace.
