# connect-5: Behind one load balancer, Go spends each attempt on another silent connection

Status: fixed

**Found by** the tester `connect`, a model. **Promise:** LB1.

**How it showed.** With one URL over HTTP/1.1, 40 idle connections became silent while new ones worked. Two payments in a row were `unknown` after 30 s.

**Cause.** A timeout closed only the attempt's own connection, so the retry took the next idle one, until the idle timeout of one minute.

**Fix.** An attempt that times out on a reused connection closes the idle ones. The tester's payment then commits after 5.4 s.

**What remains.** The asyncio client also tries one idle connection after another, but aiohttp drops them after 15 s, so the tester's payment committed within the default timeout.

**Cost.** Such a timeout also closes the idle connections to other gateways, which need new handshakes.

**Test.** `TestTimeoutOfAReusedConnectionClosesTheIdleOnes`.
