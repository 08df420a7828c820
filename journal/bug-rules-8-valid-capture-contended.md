# rules-8: A valid capture is refused as `contended`, although nothing else commits

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** One batch has five captures of a whole hold to frozen payees, and then a valid one. Each block refuses one. In the fifth, the valid capture is `contended`, which is final for its key.

**Cause**, as read. A block reserves only the first settlement that needs the remainder (`admit_settlement`). The others are deferred and age, even if an account refuses the first.

**Proposed fix**, not tried. Reserve the next settlement in a later pass, or let waiting ones ask only for a refusal.

**Test.** The expected failure `test_valid_capture_commits_after_refused_ones`.
