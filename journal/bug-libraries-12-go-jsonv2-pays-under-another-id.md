# libraries-12: Built with `GOEXPERIMENT=jsonv2`, the Go library pays under another ID

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** An ID is invalid UTF-8. It commits with U+FFFD for each invalid byte, instead of being `Invalid`. The echoed ID fails the reply check, so its whole batch is `Unknown` at the timeout, although it has committed.

**Cause.** `encodeRow` searches the output for the escape `\ufffd`, which the new encoder does not write. Keys, parents and memos rely on the same search.

**Fix.** `encodeRow` checks every string of the operation with `utf8.ValidString`.

**Test.** `test_go_rejects_an_id_of_invalid_utf8_with_jsonv2`, which fails without the fix.
