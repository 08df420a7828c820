# manuals-2: Four incompatible changes lack an upgrade step

Status: fixed

**Found by** the tester `manuals`, a model. **Promise:** compatibility with 0.3.0.

**How it showed.** Four uses that the manual of 0.3.0 permits now fail, and apply nothing: an imported ID that differs only in case or padding, a title with numbers, an ambiguous asset name, and a replay after `--to-block`.

**Cause.** They are the fixes of other bugs, and the changelog listed them only as changes.

**Fix.** Each has an upgrade step.

**Tests.** Those of the fixes.

**Cost.** None.
