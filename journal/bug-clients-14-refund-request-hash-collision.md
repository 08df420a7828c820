# clients-14: A refund key answers `committed` to another amount whose request hash collides

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** S4.

**How it shows.** A refund key is reused with another amount that has the same 32-bit request hash: the answer is `committed`, although that amount is not refunded.

**Suspected cause,** from reading the code. `find_key_outcome` in `crates/client/src/settlement/mod.rs` compares only `Fingerprint`, whose `request_hash` has 32 bits. It does not compare an explicit
amount or `to` with the stored legs.

**Test.** [`test_refund_key_rejects_another_amount_with_the_same_hash`](../tests/known_bugs/test_gateway.py), an expected failure.
