# seals-1: `bootstrap` without options founds a refused restore

Status: fixed. Found by the tester `seals`, a model.

**How it showed.** A restore failed because the old cluster ran. A plain `bootstrap` then founded a ledger from the nodes' restored shards, without a seal, and both ledgers spent the same 100 units.

**Cause.** Only the command checked the heads, the supply and its own seal. A node with restored shards accepted any founding permit.

**Fix.** The plain permit founds only an empty ledger. For a restore, the command repeats its request with `permits_founding`. Each node then reads the archive itself,
and requires that the newest head of every replaced lineage is the seal for its cluster and block. Only a rehearsal needs none.

**Rejected.** The plan's hash in the permit stops the plain command, but the nodes would still trust their caller about the seal.

**Cost.** Each node lists the archive's lineages once, and reads their newest heads.

**Test.** `nodes_found_a_restored_ledger_only_after_its_own_seal`.
