# reports-31: An oversized URL ends all payments of its HTTP/2 connection

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A caller ignores the advertised header limit, and sends a URL of 210 kB beside 100 open payments. The server sends `GOAWAY` instead of 431. The payments commit, but get no reply.

**Cause.** The server buffered a whole header block before it decoded it, and treated an excess as an error of the connection.

**Fix.** Beyond the limit, it applies the block to the decoder's table fragment by fragment, skips strings that cannot fit into that table, and answers 431. Only a block above 16 MiB closes the connection.

A larger buffer was rejected: 2,500 connections without a token could each have filled it.

**Test.** `test_oversized_url_does_not_end_the_payments_of_its_connection`, `head_far_above_the_limit_gets_431_and_ends_no_other_stream` and `skipped_block_changes_the_table_like_a_decoded_one`.
