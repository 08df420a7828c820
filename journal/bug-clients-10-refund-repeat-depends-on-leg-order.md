# clients-10: A repeated refund with an equal `legs` mapping is reported as refused

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** S4, S8.

**How it shows.** A refund is repeated with its `legs` in another order: the committed refund is reported as refused.

**Suspected cause,** from reading the code. `Fingerprint::new` in `crates/client/src/settlement/encoding.rs` hashes the portions in the caller's order, although `plan_legs` sorts
them. `Client.refund_payment` in `client.py` sends the mapping in iteration order.

**Test.** [`test_repeated_refund_ignores_the_order_of_its_legs`](../tests/known_bugs/test_python_client.py), an expected failure.
