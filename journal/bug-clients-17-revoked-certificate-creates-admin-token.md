# clients-17: A revoked admin certificate creates an admin token through a paused or partitioned node

Status: fixed

**Found by** the tester `clients`, a model acting as a tester.

**How it showed.** A certificate was revoked while node 1 was paused or cut off. Its later `CreateToken` waited at that node, applied
when the node returned, and its secret minted. After pauses of about 1 s, its own mint committed too.

**Cause.** Only the receiving node checked the certificate, against a feed of any age. The leader got no principal.

**Fix.** A node sends each command with its principal (`Message::CommandRequest`). The leader checks it against the state at the end of
its log, which is the state at the command's index, so the log needs no new entry. Under rules version 4 it ignores the old message. The
node answers `Revoked` once the feed has reached it. The mint is [operator-7](bug-operator-7-partitioned-node-serves-revoked-certificate.md).

This covers every command, and so the suspicion that a revoked admin could lock the operators out with `RevokeCertificate`, `RemoveNode` or
`SetIndexer`. Those were not run separately. `DeclareNodeLost` without a leader is checked again when it is accepted, against the logs of a majority of the voters.

**Test.** `command_of_a_revoked_certificate_has_no_effect_when_a_partition_ends` in `simulator/tests/scenarios/authority.rs`, which fails without the leader's check.

**Scripts.** `reproduce` and `reproduce-partition` fail on 0.3.0, and pass now.

**Cost.** One new peer message. Until every node is upgraded, only the receiving node checks, before each send.
