# connect-2: Python commits a settlement key over 255 bytes, which every other route calls `invalid`

Status: fixed

**Found by** the tester `connect`, a model. **Promises:** S4, S5.

**How it showed.** `refund_payment` committed a key of 256 bytes. A repeat with `submit`, in any library, was `invalid`. A caller that then shortens the key refunds twice.

**Cause.** `refund_payment`, `capture_payment` and `void_hold` send the UUIDs of the key and of the parent's ID, so the gateway cannot check their lengths.

**Fix.** They raise `ValueError` for either text, and the message names its UUID, which every route accepts for the same settlement.
Returning `invalid` was rejected: it states that the key is unused, and the library of 0.5.0 has committed such keys.

**Cost.** A program with such keys must pass `derive_uuid(key)`, which is an upgrade step. A batch still calls the long text `invalid`, even if 0.5.0 has committed it.

**Test.** `test_key_or_parent_over_255_bytes_raises_and_names_its_uuid`. The other libraries settle only through batches. The tester's script now ends at the `ValueError`.
