# reports-31: An oversized URL ends all payments of its HTTP/2 connection

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A caller ignores the advertised header limit, and sends a URL of 210 kB beside 100 open payments. The server sends `GOAWAY` instead of 431. The payments commit, but get no reply.

**Cause**, as read. The server bounds the encoded header block, and treats an excess as an error of the connection.

**Proposed fix**, not tried. Some size must close the connection. Raise it beyond ordinary mistakes, and document it.

**Test.** The expected failure `test_oversized_url_does_not_end_the_payments_of_its_connection`.
