# reports-20: `/readyz` rejects HAProxy's default check method

Status: fixed

**Found by** a model that ran HAProxy 2.6 against 0.4.0.

**How it showed.** `option httpchk /readyz` sends `OPTIONS`, which gets 405, so HAProxy has no available server. `option httpchk GET /readyz` works.

**Cause.** The route accepted only `GET` and `HEAD`.

**Fix.** `/readyz` and `/livez` of nodes and gateways answer `OPTIONS` like `GET`. It has no cost.

**Test.** `test_readiness_check_accepts_the_default_method_of_haproxy`.
