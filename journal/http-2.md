# HTTP/2, and connections that are never closed in flight

## Problem

A payment takes a block, so an HTTP/1.1 caller needs one connection per payment in flight. The server allowed 8,192, and at that limit closed the
longest unused one, also if its request was waiting for a block. Finding that connection scanned the whole table.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| When is a connection protected? | From its authentication: a token's slow uploads could then hold every descriptor. | From the end of its body, until its response. Before that, nothing is submitted. |
| What happens when all are protected? | Waiting blocks the listener of the peers too, which shares the table. During an outage every request waits, so the cluster could not recover. | A request gets 429 once 7/8 of the connections are busy, so one eighth can always be evicted. |
| What bounds the streams? | A low limit per connection wastes HTTP/2's gain, and does not bound the total. | 10,000 per connection, and a total from the memory. Unfinished uploads and unread responses count as buffers, because a caller can withhold its window. |
| How does a gateway stop? | Closing the listener at once gave 502 behind HAProxy (reports-14). A fixed delay also slows every stop without a load balancer. | `/readyz` fails for 7 s, but only if something has requested it in the last minute. |

The eviction order is now two ordered maps, so an eviction takes logarithmic time.

## Results

One connection carried 20,000 requests with 5,000 in flight (`tests/system/test_infrastructure.py`). Four gateway restarts behind HAProxy, with its default
check interval, failed no request. The CPU time per request, and 50,000 connections, are not measured.
