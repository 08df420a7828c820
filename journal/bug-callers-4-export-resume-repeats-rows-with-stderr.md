# callers-4: A resumed export repeats rows if stderr is the output file too

Status: fixed

**Found by** the tester `callers`, a model acting as a tester. **Promise:** I12.

**How it showed.** With `2>&1`, an error message was joined to a partial row, and the next run printed 492 of 1,000 payments again. [tools-8](bug-tools-8-resumed-export-repeats-rows.md) showed repeats
after `copytruncate`, and in a file that the export cannot read.

**Cause.** The export compared all bytes after the cursor's offset with its next rows at once. After any difference, or if it could not compare, it printed everything.

**Fix.**

- It compares line by line, and passes over other lines. Rows of the other `--format` are an error.
- It removes a partial row before it connects, and again before it prints an error.
- The cursor's offset is only an upper bound. The export searches backwards for the last row of a confirmed block, which also serves a rotated file and a cursor of 0.2.0.
- If it cannot read the output, whose length is neither 0 nor the cursor's offset, it stops with an error.

**Test.** `resumed_export_finds_its_rows_after_a_message_a_rotation_or_a_lost_write` fails on 0.3.0. The unreadable file needs another user, so only the script covers it.

**Scripts.** callers-4 has 492 repeats on 0.3.0, and 0 with the fix. The script of tools-8 requires exit code 0 for the unreadable file, although its report allows an error. Its replacement accepts an error only
if the file is unchanged, then makes the file readable and requires success. It has 10 repeats in each of three cases on 0.3.0, and 0 with the fix.

**Cost.** An interrupted export into a file that it cannot read needs an operator. Messages that the user sends to the file stay in it, on their own lines.
