# HTTP, command line, import and export

All figures are from release builds on one 32-core machine, with `local start` (3 nodes, 120 shards,
200 ms blocks) and the load generator beside it. **Other jobs kept the load average between 35 and
110**, so throughputs are lower bounds and tail latencies are noisy. Each is one run unless noted.

## Decisions

**Each operation of a batch is parsed by itself.** One serde enum for the batch would be simpler, but
one bad amount would fail 100,000 operations, and an internally tagged enum loses the path of the
failing field. The batch is split into raw values, and each is parsed for its `type`, then for its
fields. The path is tracked only in a second parse after a failure. Bodies above 32 KiB are converted
on a blocking thread. This met the target at once, so no faster parser was tried.

**Tokens are leased.** Polling the configuration costs every idle node a request, and an isolated node
would accept a revoked token forever. A gateway fetches on demand, behind a sequencer barrier, and
trusts the copy for 1 s; an unknown token forces a fetch, so a new token works at once. The price:
without a sequencer majority even a `min_block` read gets 503, and `token revoke` takes 1.2 s.

**A rejected body is drained in the background.** Closing a socket with unread input resets it, and a
caller that is still sending then sees the reset instead of the 413.

**An import checks the whole file before it applies any row.** One pass would save 10 s in 96. But a
file in major units has the invalid amount `12.50` next to the valid and wrong `12`, and payments are
final. The first pass also finds repeated IDs, by sorting 8 or 16 bytes per row.

**Resuming keeps no state.** A checkpoint file would skip work, and would skip it wrongly after the
file is edited or the cluster restored. Operation IDs derive from the file instead. An account's IDs
contain the account ID rather than a hash of it, so a sorted file gives ascending IDs, which history
prunes by range. Because refusals under those IDs are final too, the check rejects what the ledger
would refuse (an unknown asset, a balance outside the limits), and a cap below the opening balance
is set after the mint.

**A payments file keeps its order where money depends on it.** A batch is unordered, so a payroll whose
first row funds the rest would be refused for good. Windows of 262,144 payments run in up to 8 stages.

| 1M payments among 999 funded accounts, each row paying the next row's payer | Time |
| --- | --- |
| A debit waits for every earlier credit to its account | 8.2 s |
| It waits only if the balance does not cover the window's debits (chosen) | 2.2 s |

**The CSV reader drives `csv_core`.** The `csv` crate's reader buffers the rest of the file after an
unclosed quote, and reports a record's position before the line breaks that precede it.

## Files as people save them

182 variants of four sample files (accounts and payments, as CSV and JSON Lines) changed the encoding,
delimiter, header, blank rows, number spelling or text. None crashed. One was misread: an ID whose
accents were decomposed (NFD) hashed differently, so a rerun paid that row again. Normalizing would
make the file's hash differ from HTTP's, so such IDs are rejected, like those with control characters.
`1E+15`, `100.0` and an unknown column are rejected on purpose, with the line and the cause.

Variants change one thing in a correct file, so they missed the defects below. A review of the code found
them, and each was reproduced before its fix.

| Defect | Result | Fix, and the rejected options |
| --- | --- | --- |
| A first or last leg with no readable ID, under `--skip-invalid` | The other legs committed | The adjacent transfers are invalid too. Stopping the import would make the option useless for any malformed row. |
| A missing middle field | `a,1,3,1,1` under `id,from,to,amount,asset,code` paid 1 to account 3 | A short row needs proof of alignment: it ends with an asset code. Rejecting all short rows would refuse files that have one reading. |
| An unclosed quote in an ignored column | The rows after it vanished, with exit code 0 | A field with a line break must be quoted as RFC 4180 specifies. Counting delimiters in the field would refuse postal addresses. |
| Concatenated files with different column orders | `--skip-invalid` skipped the second header, and swapped `from` and `to` | An error of the whole file. |
| A file that changes between the passes | Unchecked rows reached the second pass | Length and modification time are compared before each window. |
| A resumed export after a partial row | Two rows on one line | The partial row is removed. Removing every row after the cursor would give exactly-once output, but would delete the rows of another feed that appends to the same file. |

## Migrating 40M accounts

The file is `seq 40000000 | awk '{print $1",1,"1000000+$1%9973}'` under a header: 749 MB.

| Command | Time | Peak memory |
| --- | --- | --- |
| `import accounts --dry-run` | 10.0 s | 341 MB |
| `import accounts` (80M operations, with the results file) | 96 s | 898 MB |
| `export balances` (sorted, its first three columns equal the file by `cmp`) | 8.9 s | 378 MB |
| `audit` | 1.0 s | 29 MB |

## HTTP

`wrk` with `scripts/http-load.lua` against one node of that cluster, for 5 or 10 s. Only committed
payments and answered reads count.

| Load | Per second | p50 | p99 |
| --- | --- | --- | --- |
| Batches of 10,000 on 32 connections | 1,228,000 | 192 ms | 399 ms |
| Single payments on 10,000 connections | 42,000 | 207 ms | 537 ms |
| Reads on 256 connections | 18,000 | 14 ms | 33 ms |
| Reads on 1 connection, idle cluster | 246 | 3.5 ms | 36 ms |
| The same with `min_block` | 466 | 1.8 ms | 6.3 ms |
| Reads on 4 connections during `bench --rate 2M` (another cluster, 1M wallets) | 743 | 3.7 ms | 41 ms |

An earlier run of the last row, at a load average of 70 to 78, had a p99 of 1.0 s; the cluster then
sustained only 1.35M payments/s.

## Following 2M payments/s

`bench --workload peak --accounts 1M --rate 2M --warmup 2s --duration 8s`, alternately with and without
`export payments --follow | wc -l`. The follower used about one core and stayed 1 to 2 blocks behind
the current block, in CSV and in JSON Lines; 3 to 6 in the last run.

| Series | Payment p99 in ms, in run order; **bold** has a follower |
| --- | --- |
| Load average 36 to 51 | 336, **354**, 297, 270, **332** (JSON), 268 |
| Load average 32 to 56 | 289, **301**, 281, **367** (`--account`), 442, **375**, 420, **782** |

Against the mean of its two neighbors, a follower changed the p99 by +12%, +23%, +6%, +1% and -13%; the
last run has one neighbor, and +86%. Runs without a follower range from 268 to 442 ms, so the goal of
under 10% is neither shown nor refuted, and needs a quiet machine. In a first series, at a load average
of up to 94, the cluster missed 2M/s with or without a follower, which fell up to 28 blocks behind.

On the same machine when it was idle (3 nodes, 4M accounts, 2M/s, 10 s runs), the p99 was 268, **264**, 264,
**264**, 276, **264** and 264 ms. The follower was one block behind each time, and cost nothing measurable.

## Every command and route

Wall time of the process or request; the median of 3, or one run for audits, revocation and bulk work.
Small is 100,000 accounts. Large is 40M accounts and 93M stored operations.

| Command or route | Small | Large |
| --- | --- | --- |
| `account create`, `update`, `freeze`, `unfreeze`, `pay`, `mint`, `burn`, `payment cancel` | 198 to 402 ms | 195 to 205 ms |
| `account get` of 1 or 1,000, `payment get` | 35 to 44 ms | 38 to 63 ms |
| `token create`, `token list`, `asset list`, `node list`, `status` | 25 to 45 ms | 27 to 52 ms |
| `token revoke` | 1.24 s | 1.25 s |
| `audit` | 70 ms | 459 ms |
| `export balances` | 123 ms | 8.9 s |
| `export payments` | 430 ms | 26 s |
| `export payments --account` | 172 ms | 15 s |
| `import payments`, 1,000 rows: dry run, first run, rerun | 50, 165, 196 ms | 36, 165, 202 ms |
| `import payments`, 1M rows from two sources: dry run, first run, rerun | | 0.7, 4.0, 2.9 s |
| `import accounts`: 100,000 new rows; a rerun of 8M rows | 0.8 s | 40 s |
| `GET` of an account, a payment or an unknown payment | 3 to 5 ms | 4 to 5 ms |
| `GET` of 2,500 accounts | 31 ms | 25 ms |
| `/v1/assets`, `/openapi.json`, `/metrics`, `/readyz` | 1 to 2 ms | under 2 ms |
| Any single write, or a batch of 1 | 200 ms | 200 ms |
| A batch of 100,000, with UUIDv7 or other IDs | 398, 425 ms | 409, 345 ms |
| 413 for 65 MiB, including the upload | 49 ms | 59 ms |
| Python `submit_batch` of 100,000 | 2.6 s | 2.8 s |

The cluster commands, one run each: `init` takes 37 ms for 3 nodes and 4.0 s for 999. `local start` takes
216 ms on a new directory, and 2.7 s with 19 GB stored. `local stop`, `asset create`, `certificate issue`,
`certificate revoke`, `node add`, `node wait` and `completions` take under 70 ms, and `node remove` of a node
without replicas 297 ms.

Writes wait for a block, or two if they just miss a cut. The table showed three gaps, and predates
their fixes: chained payments files (above), and these two, each measured on the large cluster.

| Gap | Cause and fix | Before | After |
| --- | --- | --- | --- |
| `export payments --account` cost as much as a full export | Every operation traveled to the client. The nodes filter now; the output is identical. | 13.5 s, 562 MB | 3.2 s, 35 MB |
| A rerun of 2M imported accounts was slower than the first run | A history lookup decoded every earlier body of its page, which is quadratic when a whole page is replayed. The page remembers the offsets now. | 7.0 s, 47 s of node CPU | 5.3 s, 19 s of node CPU |
