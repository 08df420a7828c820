# readers-8: A memo becomes a formula in a reader that splits at semicolons

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A payer set the memo `Rent;=2+5;May`. `export payments` wrote it without quotes or an escape, so a reader that splits at semicolons got the cell `=2+5`. The reader was Python's `csv`, not a spreadsheet.

**Cause.** `escape_formula` checked only the text's start. Statements and the `id` of an import's results file had the same gap.

**Fix.** It also puts a `'` after each semicolon, `|`, tab and line break that a formula follows. Those are the import's other delimiters. An import reads the IDs of its earlier results, so the escape is reversible.

**Cost.** Such a memo differs from its text in CSV. JSON is exact.

**Tests.** `test_export_has_no_formula_after_a_semicolon`, and `formula_after_any_delimiter_is_escaped_reversibly`.
