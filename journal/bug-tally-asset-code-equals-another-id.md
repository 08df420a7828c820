# tally-asset: An asset's code that equals another asset's ID selects the wrong asset

Status: fixed

**Found by** the tester `tally`, a model acting as a tester.

**How it showed.** `asset create` accepts a numeric code. If it is another asset's ID, an import or a command that names it uses that other asset, without a message.

**Cause.** `find_asset` preferred the ID.

**Fix.** Such a name is an error that names both assets. `asset create` still accepts the code, because existing ledgers may have one.

**Test.** `code_that_equals_the_id_of_another_asset_is_ambiguous`, which fails without the fix.

**Cost.** In such a ledger, a file must name the first asset by its code. `backup replay` reads only IDs, and is unaffected.
