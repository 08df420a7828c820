# reread-1: The read of old history delays the replacement of a corrupt checkpoint

Status: fixed. No release has it.

**Found by** the tester `reread` of 0.6.0, a model, in the fix of [known-6](bug-known-6-audit-misses-silent-corruption.md).

**How it showed.** A ledger had a declared loss, and its only later checkpoint was corrupt. `backup create` lowered the restorable block from 2213 to 21, where it stayed until all history was read.

**Cause.** Nodes replace a lost checkpoint at a request, and the command does not repeat its request while the pass runs. The pass paused only for a broken chain, and not for an audit's other failures.

**Fix.** It pauses whenever the audit limits the restorable block. No cost is known.

**Test.** `pass_waits_while_a_needed_checkpoint_is_missing` fails without the fix.
