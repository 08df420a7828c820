# manuals-4: After a replay, a committed account creation is reported as `cancelled`

Status: fixed

**Found by** the tester `manuals`, a model. **Promises:** L9, L10, K9.

**How it showed.** A creation without a key got `asset_not_found`, and later committed under its second derived ID. After a restore, `--cancel-refusals` cancelled the first ID. A resend got `cancelled`, although the account existed.

**Cause.** The gateway stopped at the first cancelled ID.

**Fix.** It then looks up the content's other IDs, and reports a commit if one has it. It still submits no new ID after a cancel.

**Tests.** `creation_without_a_key_stays_committed_after_a_replay_has_cancelled_its_refusal` fails without the fix. The tester's script passes, in one run.

**Cost.** One lookup per cancelled creation.
