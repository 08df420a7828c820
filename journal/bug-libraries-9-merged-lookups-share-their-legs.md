# libraries-9: In Go and TypeScript, lookups of one payment share their legs

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Several callers look up one payment at once, and one changes a leg of its result. The other results change too. In Go, that is also a data race.

**Cause.** `orderByID` makes shallow copies in both libraries. Other nested values, Python's included, are shared too.

**Fix.** In Go and Python, each position gets its own row of the reply, which has one per requested ID. TypeScript clones a repeated value deeply.

**Test.** `test_go_lookups_of_one_id_have_separate_legs` and `test_typescript_lookups_of_one_id_have_separate_legs`, which fail without the fix. Python has `test_lookups_of_one_id_share_no_value`.
