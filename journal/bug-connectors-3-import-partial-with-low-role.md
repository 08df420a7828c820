# connectors-3: An import applies a part of a file although it reports a row as invalid

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I1, I2.

**How it showed.** A file with a mint and transfers was imported with the role pay. The dry run passed, and the import paid one transfer and exited with 1.

**Cause.** Only the client compared an operation's role with the profile's, at submission.

**Fix.** The check makes a row invalid if its operation needs a higher role than the client has. It uses the ledger's own `get_required_role`, so it covers burns, reserved IDs and accounts files.

**Test.** `row_above_the_role_is_invalid_before_any_row_is_applied`. **Script.** It shows the bug on 0.3.0, and not with the fix.

**Cost.** A dry run needs the role of the real run.

**Without the fix.** On be566a7, the test's dry run calls the row valid.
