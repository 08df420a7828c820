# respell-5: An import advises another profile, which pays every row again

Status: the advice is fixed; a false stop for two namespaces with one file name is open

**Found by** the tester `respell`, a model, in the fix of [connect-7](bug-connect-7-namespace-misses-settlement-log.md). **Promise:** I3.

**How it showed.** A namespace's import stopped with "use a profile that can read all accounts". With `admin.toml`, which is in `global`, the file paid again. So it did after "Run the command again with another profile".

**Cause.** Both messages omitted that IDs belong to a namespace.

**Fix.** Both messages and the manual require the same namespace, and say that another one pays every row again. A search of the messages and the manual found no further such advice.

**What remains.** A profile of another namespace still pays again, which is [listed-9](bug-listed-9-retry-under-another-id.md), so the tester's script still shows that.
The settlement log has no namespace, so two namespaces with read ranges that share a file name and a key get the stop of connect-7: `known_bug_settlement_log_of_another_namespace_does_not_stop_the_import`. Each needs its own file name.

**Cost.** None.

**Tests.** `edited_row_of_a_namespace_is_not_applied_again_if_its_first_parent_is_unreadable` and `row_above_the_role_is_invalid_before_any_row_is_applied` now also check the advice.
