# libraries-9: In Go and TypeScript, lookups of one payment share their legs

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Several callers look up one payment at once, and one changes a leg of its result. The other results change too. In Go, that is also a data race.

**Cause**, as read. `orderByID` makes shallow copies in both libraries. Other nested values, Python's included, are shared too.

**Proposed fix**, not tried. Give each caller its own row of the reply, which has one per requested ID.

**Test.** The expected failures `test_go_lookups_of_one_id_have_separate_legs` and `test_typescript_lookups_of_one_id_have_separate_legs`.
