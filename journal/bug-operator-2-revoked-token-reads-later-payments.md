# operator-2: A revoked token's long poll returns later payments

Status: fixed

**Found by** the tester `operator`, a model acting as a tester.

**How it showed.** `GET /v1/feed?wait=25` returned a payment that was submitted 10 s after `token revoke` had returned.

**Cause.** The gateway checked the token only before the wait. So did reads that wait for `min_block`, the index or page memory.

**Fix.** The authentication middleware checks the token again once any read has its answer, also a 404, and replaces the answer with 401.

**Test.** `long_poll_of_a_revoked_token_reveals_no_later_payment`, which gets 200 from 0.3.0.

**Scripts.** `reproduce` fails on 0.3.0, and passes now.

**Cost.** A second lookup per read. If the copy of the tokens expired meanwhile, as after a long poll on an idle gateway, the answer waits for one fetch.
