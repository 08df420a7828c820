# review-3: After 10,000 certificates in a cluster's lifetime, no new name can be issued, even after revocations

Status: not reached

**Found by** the tester `review`, a model acting as a tester. **Promise:** E4.

**How it shows.** A cluster has issued 10,000 certificates: no new name can be issued, even after revocations.

**Suspected cause,** from reading the code. `execute_command` in `crates/sequencer/src/commands.rs` bounds `config.certificates` by `MAX_LIST_LENGTH`. `RevokeCertificate` adds the name to
`revoked_certificates`, but leaves its record, and no command removes one. The CLI writes a profile only after `RecordCertificate` succeeds.

**Test.** [`test_revocations_make_room_for_new_certificates`](../tests/known_bugs/test_deployment.py), an expected failure.
