# reports-20: `/readyz` rejects HAProxy's default check method

Status: open

**Found by** a model that ran HAProxy 2.6 against 0.4.0.

**How it shows.** `option httpchk /readyz` sends `OPTIONS`, which gets 405, so HAProxy has no available server. `option httpchk GET /readyz` works.

**Cause**, as read. The route accepts only `GET` and `HEAD`.

**Test.** The expected failure `test_readiness_check_accepts_the_default_method_of_haproxy`.
