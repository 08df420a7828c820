# known-27: A starting node gives its status and configuration to a certificate whose revocation it missed

Status: fixed for account data; no fix exists for the rest

**Found by** the review in [library-assumptions.md](library-assumptions.md).

**How it showed.** A node that was down during `certificate revoke` answered that certificate's `status` until it had registered.

**Cause.** It answered at once, from the revocations on its own disk.

**Fix.** A starting node holds those requests, and those to found or restore a ledger, until it has registered or has the logs of a majority of the voters, for at most the first second
after its start.

**Test.** `starting_node_learns_the_revocations_before_it_gives_its_configuration` in `simulator/tests/scenarios/authority.rs`, which fails without the fix. There is no script.

**Cost.** A node that starts without a quorum answers `status` up to 1 s later.

**What remains, and why no fix exists.** A starting or running node that reaches no quorum still answers a certificate whose revocation it missed. Take two runs in which
the node hears from no peer. In one, the peers are down, and the certificate is the operator's. In the other, they run behind a partition, and have revoked that
certificate. The node's disk and inputs are the same in both, so its answer is too. In the first it must answer: `status` names the nodes that a recovery waits for, and a client needs the
configuration to send `declare-lost`. Only a revocation that waited for every node would avoid this, and it could not finish while one is down.

Such a certificate gets health, traces and configuration, which for an admin includes the tokens' hashes, and can start a restore on an empty node. It gets no payment or command.
The hashes are of 256-bit random secrets, and no request accepts one in place of its token. An empty node has no revocation at all, so the same argument covers its restore.
The expected failure is `known_bug_partitioned_node_gives_a_revoked_certificate_no_configuration`.

**Account data (0.5.0).** This entry claimed that it got no ledger data. That was wrong: a running node's status listed the IDs and demanded amounts of its ten hottest accounts.
A status now has them only under the 2 s revocation lease that reads need. It never waits for the lease, so the first `status` after an idle time may lack them, and `status --watch` has them from its next refresh.
`partitioned_node_gives_a_revoked_certificate_a_status_without_account_data` fails without the fix, with 2 accounts. It replaces the expected failure that required a refusal of the configuration.

**Rejected.** Serving the full status only on a Unix socket, and signing restores with the authority. An operator would need a shell on each node during exactly the outage in which `status` matters most.
