# tools-2: An admin command that exits with 1 is applied afterwards

Status: fixed

**Found by** the tester `tools`, a model acting as a tester, from a suspicion of earlier testers.

**How it showed.** `token create`, `asset create` and `certificate issue` timed out while two nodes were paused, exited with 1, and were all applied.

**Cause.** The command line treated every error as final. No timeout can be: the entry may already be in the leader's log.

**Fix.** A command that times out exits with 4, and says that it may still take effect. It cannot undo a later change of its subject
([clients-4](bug-clients-4-late-revoke-deletes-rotated-token.md)). A token that is created this way has a secret that nobody knows, and can be revoked.

**Test.** `revoked_certificate_cannot_declare_a_node_lost_during_a_recovery` expected exit code 1 after a timeout. It now requires 4, and 1 only for a revoked certificate.

**Scripts.** The tester's script fails on 0.3.0, and passes now.

**Cost.** Scripts see 4 instead of 1.

**Without the fix.** The test fails, with exit code 1.
