# keys-2: An import pays a respelled settlement again if its first payment had a reassigned ID

Status: fixed

**Found by** the tester `keys`, a model, in the fix of tenants-1. **Promise:** I3.

**How it showed.** Another key occupied the derived ID of the refund `007`, which committed under another ID. With the key `7`, the same file paid again.

**Cause.** The search for other spellings looked up only derived IDs, and found the occupant.

**Fix.** `find_operations` searches the parent's settlements if a derived ID has another pair's record, or if the scope can hide one. The settlement log and the window's own rows are also compared by parent and key, and no longer by derived ID; those two changes have no test with a collision.

**Cost.** A profile with read ranges reads the parents' lists again for the spellings of new settlement rows; not measured. The check keeps 16 more bytes per settlement row.

**Test.** `respelled_key_with_a_reassigned_id_is_not_applied_again`.
