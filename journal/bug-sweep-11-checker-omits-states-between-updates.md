# sweep-11: The history checker rejected a valid period usage

Status: fixed

**Found by** the simulator, run by a model.

**How it showed.** Wallet seed 4002104 and one plain seed reported `WrongRead` for the usage of an account that had several updates in one block.

**Cause.** The checker was wrong, as read from both reports. Since [rules-9](bug-rules-9-removed-limit-keeps-usage.md), each update applies by itself, as in separate blocks. Between two updates, an account can have no limit, or a new limit with its old offset, and either changes its date. The checker allowed only the possible final limits.

**Fix.** With several updates, it also allows each field's old value for the date. The amounts' bounds are unchanged.

**Test.** Wallet seed 4002104 passes, and the plain sweep passes its former failure.
