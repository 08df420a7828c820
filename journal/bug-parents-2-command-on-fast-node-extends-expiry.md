# parents-2: A command on a node's machine with a fast clock extends a token's lifetime

Status: fixed

**Found by** a model that attacked the fix of [clocks-1](bug-clocks-1-slow-gateway-accepts-expired-token.md).

**How it showed.** One machine's clock was a day ahead, and `token create --expires-in 2s` ran there. Up to half of the tokens expired a day late.

**Cause.** The command compared its own clock with that of one node, which could be on the same machine.

**Fix.** It takes the earliest time of all nodes that answer. No node's time is before block time. That such a node rejects valid tokens is part of clocks-2.

**Cost.** With `--expires-in`, the command waits for an unreachable node's timeout.

**Test.** `test_command_on_a_node_with_a_fast_clock_does_not_extend_a_lifetime`.
