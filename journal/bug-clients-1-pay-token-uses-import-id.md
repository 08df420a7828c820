# clients-1: A `pay` token uses the reserved ID of an account import

Status: fixed

**Found by** the tester `clients`, a model acting as a tester.

**How it showed.** A payment's ID was chosen so that its first settlement had the import ID of account 100. After a refund, that account could never be imported.

**Cause.** The gateway compared a token's role with the operations that it parsed. A settlement's operation is derived inside the
client, which had the gateway's role, admin.

**Fix.** Each token's caller has the token's role (`Client::create_caller_with_role`), and the client checks every operation against it.
Such a refund or capture gets 403.

**Test.** `settlement_of_a_pay_token_cannot_use_the_id_of_an_account_import`, which gets 201 from 0.3.0.

**Scripts.** `reproduce` fails on 0.3.0, and passes now.

**Cost.** None.

**Not built.** Skipping an index whose ID is reserved would let the refund succeed. But a client of 0.3.0 would take the skipped index for
the end of the settlements, and refund again. So an admin who settles such a payment still uses the ID, as that role may.
