# listed-14: Different memos print alike in CSV

Status: fixed

**Found by** a model that checked 0.5.0 independently.

**How it showed.** One memo had a line break, and another the two characters `\n`. Exports and statements printed both as `\n`. The fix's author found the same for `=1` and `'=1`, which both became `'=1`.

**Cause.** Neither escape covered its own escape character.

**Fix.** A run of backslashes is doubled before `n`, `r`, `t`, `u{` or an escape, and quotes before a leading formula get one more. Doubling every backslash would be simpler, but would change more of the output of 0.5.0, such as `A\B`.

**Cost.** Such memos print differently than in 0.5.0: `C:\new` is now `C:\\new`. JSON is unchanged.

**Test.** `different_texts_have_different_escapes` tries all texts of up to five of eight characters.
