# readers-8: A memo becomes a formula in a reader that splits at semicolons

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A payer sets the memo `Rent;=2+5;May`. `export payments` writes it without quotes or an escape, so a reader that splits at semicolons gets the cell `=2+5`. The reader was Python's `csv`, not a spreadsheet.

**Cause**, as read. `escape_formula` checks only the text's start. Statements and the `id` of an import's results file have the same gap.

**Proposed fix**, not tried. Also escape `=`, `+`, `-` and `@` after a semicolon and optional spaces or quotes.

**Test.** The expected failure `test_export_has_no_formula_after_a_semicolon`.
