# review-3: After 10,000 certificates, no new name can be issued

Status: fixed

**Found by** the tester `review`, a model acting as a tester.

**How it showed.** `certificate issue` failed with `the cluster has the maximum of 10000 certificates`, also after revocations.

**Cause.** The limit counted revoked certificates. The list of revocations had the same limit.

**Fix.** From rules version 4 on, the limit counts unrevoked certificates, and a recorded one can always be revoked.

**Test.** `certificates_can_be_rotated_beyond_the_list_limit` in `sequencer/src/commands.rs`.

**Scripts.** `reproduce` passes now. It was not run again on 0.3.0.

**Cost.** A revocation is permanent, so the configuration keeps growing by twice the name of each revoked certificate, and a node compares each request's name with that list.

**Without the fix.** The test fails with the old limit on certificates, and with the old limit on revocations.
