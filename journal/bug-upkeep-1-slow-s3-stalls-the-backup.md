# upkeep-1: With S3 requests of 200 ms, the restorable block lagged by over a minute

Status: fixed

**Found by** the tester `upkeep` of 0.6.0, a model.

**How it showed.** With 60 shards, `backup create` failed with `no progress`, while `status` was `healthy`. No release had it: 0.5.0 lagged by 2 to 5 s.

**Cause.** Slow writes make siblings repeat nearly all tails. The new comparison of overlapping tails made two requests per pair of *sections*, in the uploader's step.

**Fix.** It reads a tail's sections with one request, unless over 64 KiB lie between them. The tester's script then had a lag of at most 6.6 s, and 12 to 20 requests per second instead of 80 to 180. `backup create` succeeded, but took 48 s.

Restores and `backup verify` still make one request per section, as in 0.5.0.

**Test.** `overlapping_tails_take_one_request_each_except_across_large_sections`.
