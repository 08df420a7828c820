# manuals-1: A new field of `ClientOptions` breaks a Rust program without an upgrade step

Status: fixed

**Found by** the tester `manuals`, a model. **Promise:** compatibility with 0.3.0.

**How it showed.** A literal with all four documented fields no longer compiled.

**Cause.** The lock of a replay added a hidden field, and a variant of `AdminCommand`.

**Fix.** The changelog has the upgrade step. The field stays, because each of a client's drivers must send the lock's holder.

**Tests.** None. The tester's program compiles with that step.

**Cost.** Such a program needs one more line.
