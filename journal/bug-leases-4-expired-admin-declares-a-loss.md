# leases-4: An expired admin certificate declares a voter lost through one slow clock

Status: open

**Found by** a model that tested the fix of [scopes-2](bug-scopes-2-expiring-admin-cannot-end-a-halt.md), which caused it.

**How it shows.** An admin certificate expires during an outage of all nodes. One starting node's clock is still before the expiry. The certificate gets that node's status, traces and configuration, and `node declare-lost` succeeds.
The window is the clock's error. A false declaration loses data only beside an old disk.

**Cause.** A starting node has no cut, so `check_expiry` uses its wall clock alone. The other nodes answer `Unavailable`, and the client fails over to the slowest clock.

**Why it is open.** No fix was tried, for lack of time. A majority of the probed voters' clocks could decide, but then one fast clock of two would lock out a valid certificate.
Undoing scopes-2's fix would be worse: no command could end such a halt.

**Test.** The expected failure is `test_expired_admin_certificate_declares_no_loss_beside_a_slow_clock`.
