# keys-3: An import's total has only the first leg of a refund with a reassigned ID

Status: fixed

**Found by** the tester `keys`, a model, in the fix of tenants-1.

**How it showed.** A refund of two legs, whose derived ID another key occupied, moved 9.99 XTS. The summary reported 3.99 XTS.

**Cause.** The lookup of its legs found the occupant, so the total kept the outcome's amount, which is that of the first leg.

**Fix.** The lookup is that of [keys-2](bug-keys-2-respelled-key-with-reassigned-id.md). It also finds the release of a reassigned refund of a hold.

**Cost.** One read of the parent's settlements for such a refund.

**Test.** `total_has_every_leg_of_a_refund_with_a_reassigned_id`.
