# callers-5: Python's `Payment.timestamp` raises `KeyError` for each settlement of `list_settlements`

Status: not reached

**Found by** the tester `callers`, a model acting as a tester.

**How it shows.** Python reads `timestamp` of a settlement from `list_settlements`: it raises `KeyError`.

**Suspected cause,** from reading the code. `SettlementListResponse::from` (`crates/schema/src/response/settlement.rs`) uses `PaymentResponse::new`, which has no timestamp. `clients/python/src/mergeledger/results.py` requires the field.

**Test.** [`test_listed_settlement_has_a_timestamp`](../tests/known_bugs/test_python_client.py), an expected failure.
