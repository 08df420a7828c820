# The gateway's CPU time per request

## Problem

With half of `national` over HTTP, 500 callers send about 150,000 small requests per second at 1M writes/s. One gateway took 75 to 88 µs per HTTP/2 request, and collapsed at 60,000 writes/s.
`scripts/benchmark-http.sh` measures each interface.
