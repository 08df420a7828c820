# tenants-3: A settlement's request reveals the legs that a read range hides

Status: fixed

**Found by** a model that read the code, and then sent binary requests to a real node.

**How it showed.** A certificate could read only the account that got a capture's fee. A lookup, an export or a list of settlements in the binary protocol gave it the capture's payee and amount,
and the hold's payee. The refund of a split payment gave it the amounts of the other legs. HTTP and the commands do not print those fields.

**Cause.** The filter removed actual legs and the legs of the parent's state. The request and the hold's state repeat their values.

**Fix.** The filter also clears the payee and the amounts in both, unless their legs are visible.

**Test.** `reader_of_one_leg_gets_no_account_or_amount_of_another` searches every answer of both protocols for the hidden values.
