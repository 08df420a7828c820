# leases-4: An expired admin certificate declares a voter lost through one slow clock

Status: fixed for commands; for the status, see [known-27](bug-known-27-starting-node-gives-status-to-revoked-certificate.md)

**Found by** a model that tested the fix of [scopes-2](bug-scopes-2-expiring-admin-cannot-end-a-halt.md), which caused it.

**How it shows.** An admin certificate expires during an outage of all nodes. One starting node's clock is still before the expiry. The certificate gets that node's status, traces and configuration, and `node declare-lost` succeeds.
The window is the clock's error. A false declaration loses data only beside an old disk.

**Cause.** A starting node has no cut, so `check_expiry` uses its wall clock alone. The other nodes answer `Unavailable`, and the client fails over to the slowest clock.

**Fix.** A probe response has its sender's wall clock. A node without a leader accepts a certificate's command only if a majority of the probed voters' clocks is before its expiry.
A declaration already needs the answers of a majority of the voters, so with three or more no single slow clock decides.

With two answers, one slow clock and one fast clock look alike, so a tie fails. That is no lockout as in scopes-2: the certificate still gets the status, the error names the node, and the command succeeds once that clock is corrected.

**Elsewhere.** A node that restarts during a halt registers with an old cut, so it too has only its own clock. The leader checked the expiry again only for `archive declare-gone`, and now does so for every command. That case was found by reading, and has no test of its own.

**Cost.** One field per probe response. A valid certificate cannot declare a loss while one of two running voters has a clock beyond its expiry.

**What remains.** The slow node still gives its health, traces and configuration. It cannot tell that case from a fast sibling, beside which an operator needs them.
The leader's time is slow too if [block time](bug-reports-3-block-time-stops-beside-down-voter.md) is.

**Tests.** `test_expired_admin_certificate_declares_no_loss_beside_a_slow_clock`, which was the expected failure, and `test_valid_admin_certificate_declares_a_loss_once_the_named_clock_is_corrected`.
