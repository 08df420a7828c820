# portals-1: Python reports a committed refund as `invalid` after a truncated retry

Status: fixed

**Found by** the tester `portals`, a model. **Promises:** S5, L9, C9.

**How it showed.** A proxy dropped the reply to a refund, and half-closed the retry's connection before its body. The refund had committed, and Python returned `invalid`. `submit` raised for a committed payment.

**Cause.** The gateway answered a transport error in the body with 400, which is final for every attempt of a request.

**Fix.** An incomplete body gets 408, as a late one does. That status describes only its own request, and Python retries it.

**Tests.** `truncated_body_is_not_called_invalid` fails without the fix. The tester's script passes, in one run.

**Cost.** A malformed chunked encoding gets 408 too.
