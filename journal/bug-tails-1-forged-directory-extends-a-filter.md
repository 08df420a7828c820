# tails-1: A forged directory extends a filter of an older index run, and its truncation pays twice

Status: fixed

**Found by** the tester `tails`, a model. **Promises:** B6, F15, U4. It remained after the fix of [forgery-2](bug-forgery-2-forged-index-trailer-pays-twice.md).

**How it showed.** About 65,600 IDs of a `pay` token formed a directory in a run's second partition. It listed the real first partition, with a filter that extended to the directory.
The run had no manifest entry, and was truncated there. 20 confirmed payments committed again, in four of four runs.

**Cause.** The check of such a run covered pages and fences, but a filter could have any number of lines.

**Fix.** Each checked filter is built again from its entries, at its stored length, and must have the same bytes.

**Tests.** `run_whose_forged_directory_extends_a_real_filter_is_rebuilt` gets wrong lookups without the fix. The tester's script passes, also with `old` and `old version`, once each.
The tester `links`, a model, opened 49 intact runs of the three earlier releases, of up to 112 MB. None was rejected.

**Cost.** The first start after an upgrade also hashes up to about a million entries per run. That was not timed.
