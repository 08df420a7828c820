# The manual's HTTP limits, at the limit and beyond it

The tester `relays`, a model, ran these on `96e4120c`, before the fixes of relays-1 to -5. Three nodes on two cores with data on tmpfs, and a gateway on two cores, one of which the load generator shares.
One token makes the load, in a closed loop, and waits 1 s after a refusal. Another makes 50 single payments/s over HTTP/1.1.
Each row is one run of 3 to 20 s unless it says otherwise. "x N" is the number of requests in flight. Times are in ms.

**Noise.** Other programs used 10 to 95% of these cores. Without load, the payer's p99 was still 206 to 231, but treat 500 to 1,000 on
saturated cores as inconclusive. The generator saturates at about 20,000 requests/s, so it could not overload a thread with single requests.

| Limit | Trial | Answer to the load | Payer's p99 | Verdict |
| --- | --- | --- | --- | --- |
| Batch, 100,000 operations | Transfers x 4; x 8; x 8 at a node's port | 200 | 521; 395; 523 | Marginal (known-24) |
| | x 8 without `Content-Length` | 200 | 625 | Inconclusive |
| | x 28 (2 runs); x 80 | 429, p99 585 to 1,203 | 1,007 and 587; 461 | Marginal (known-24) |
| | Holds of 1 h x 4; holds of 1 s x 4 (2 runs); of 1 s x 1 | 200 | 675; **1,929 and 1,220**; 337 | Missed with expiries; cause not traced |
| | Refunds of one payment; of missing payments, x 4 | 200 | 985; 527 | Inconclusive |
| | One ID; one ID with 100,000 contents; text IDs, x 4 | 200 | 373; 328; 319 | Holds |
| | Invalid operations x 8 | 200 | 226 | Holds |
| | 100,000 different refunds under one key x 1 | No answer in 10 s | 313 | Like rules-6 |
| | 10x: 1,000,000 operations | 413, p99 358 | 221 | Holds |
| Batch, 64 MiB | x 7 | 200, some 429 | 236 | Holds |
| | 10x: 640 MiB, with and without a length | 413, p99 81; 217 | 208; 229 | Holds |
| Batches' memory, 512 MiB | 1,900 transfers x 400; x 1,500 (3 runs) | 200; 429, p99 876 to 1,590 | 633; 2,164, 619, 817 | Missed; no worse than large batches (known-24) |
| | 3,000 invalid operations x 200, at the onset (2 runs); 10 s later | 429, p99 1,414 to 2,069 | **1,099 and 1,282**; 472 | Missed until the shedder acts |
| | 1,000 transfers x 20, reset after 10 ms | | 440 | Holds |
| 16,384 extra legs | 16,380 x 40; without a length; x 400 | 200; 200; 429, p99 761 | 395; 508; **1,404** | Missed just below the threshold of slicing |
| | 75,000 x 10; 10x: 165,000 x 40 | 200 after 4 s; after 12 s, or 429 | 241; 242 | Holds for the payer |
| | 75,000 from the Go library at 1.6 times the pace | Half `unknown` | 231 (with the plain generator) | **relays-4** |
| Lookup, 10,000 IDs | Balances x 20; accounts x 200 | 200; 429, p99 207 | 210; 242 | Holds |
| | 16-leg payments x 20; x 200; x 20 at a node's port | 429, p99 703 to 905 | 350; 368; 349 | Holds |
| | Holds with 1,000 captures; settlements, x 20 | 200 | 222; 252 | Holds |
| | 10x: 100,000 IDs; 780,000 IDs | 413, p99 6; 408 | 228; 464 | Holds |
| Lookup, 3 MiB | x 20; 10x: 30 MiB | 200, some 429; 413, p99 70 | 231; 228 | Holds |
| 2,500 IDs in a URL | x 900 | 429, p99 862 | 256 | Holds |
| | 10x: 25,000 | 431 at once, but 8% get a broken pipe; Go's HTTP/2 refuses it locally | 214 | Holds, except for that 8% |
| Other body, 64 KiB | x 2,000; 10x: 640 KiB | 201, or 429 with p99 134; 413, p99 18 | 229; 231 | Holds |
| Page, 10,000 items | x 20; 10x: `limit=100000` | 200; 400 at once | 231; 228 | Holds |
| | x 28,000 | **429 only after 12 to 18 s** | 231 | The refusal is slow |
| 1,000 settlements | Lists x 2,000; 10,000 further captures x 8 | 200 | 225; 344 | Holds |
| 10,000 streams | Single payments on 1; on 10 connections | 201 | 244; 246 | Holds (generator-bound) |
| 28,672 pending reads | Account reads x 28,672 | 200 | 223 | Holds |
| | 3.5x: 100,000 long polls over HTTP/2 | 429, p50 2,899 with the generator's queue | 224 | Holds for the payer |
| | 0.3x: 9,000 long polls over HTTP/1.1 | 200 for 8,750 | **All 429** | **relays-1** |
| | 0.03x: 1,000 `/v1/assets`, with 1,000 tokens | 200, no 429 | **8,668** | **relays-3** |
| | 10,000 `/v1/audit-log`, with 4 tokens | 200, no 429 | **1,004** | **relays-3** |
| Reads' memory, 256 MiB | Lookups x 20, cancelled after 20 ms | The gateway takes 873 to 1,253 MiB | 210 to 405 | **relays-5** |
| 30 s to read a reply | 30 lookups read after 12 s | 200 for 22 | 216, but **all its large lookups get 429** | **relays-2** |
| | Read after 33 s | Truncated; the client reports an error | 208 | Holds |
| `min_block` 10 ahead | 10 ahead when idle; far ahead x 10,000 | 200 after 2 s; 422, p99 411 | 213 | Holds |
| Expiries per block | 3,000,000 holds with one `expires_at` | | 833 in those 8 s | Inconclusive |
| "Thousands of credentials" | 2,181 tokens; also 100 unknown tokens/s | 401, p99 75 | 231; 225 | Holds |

Not tried: the 30 s of an upload, the indexer's routes, lists of 10,000 settlements, 2,000,000 holds per shard, HTTPS, and a machine of 4 GiB.

## Checks of correctness

- After each trial with generated transfers, the first and last ID of its requests were looked up. No request with 429 or 413 had stored
  one, and none with 200 or 201 lacked one.
- The same held for 169,675 confirmed and 6,325 rejected batches during 87 pauses of one node, two nodes or the gateway. That run had no kill.
  Its 5,484 reads of balances and hold remainders, through the gateway and all nodes, were each of one block, and had all of the 463 captures confirmed before them.
- 2,987 IDs and memos with control characters, quotes and non-ASCII text came back unchanged from batches, batch lookups and single lookups.
