# callers-5: Python's `Payment.timestamp` raises `KeyError` for each settlement of `list_settlements`

Status: fixed

**Found by** the tester `callers`, a model acting as a tester.

**How it showed.** `list_settlements(id).settlements[0].timestamp` raised `KeyError`.

**Cause.** The listing was the only reply with stored operations that omitted their block's time.

**Fix.** The gateway and `payment settlements` read the time of each settlement, 256 at once.

**Test.** `test_listed_settlement_has_its_timestamp`. The script fails on be566a7 and passes now.

**Cost.** A listing makes one more query per settlement.

**Without the fix.** The test finds no `timestamp` on be566a7.
