# clocks-2: One node with a fast clock fails valid credentials

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** One of three nodes is two days ahead, and a credential has one day left. A third of a token's payments are `unknown`, and about half of a certificate's commands fail as expired. `status` is `healthy`.

**Cause**, as read. A node checks the expiry against the later of its clock and block time, and answers `Revoked`. The client treats that as final, and tries no other node.

**Proposed fix**, not tried. Answer `Unavailable` if only the node's clock has reached the expiry.

**Test.** The expected failure `test_valid_token_pays_beside_one_node_with_a_fast_clock`.
