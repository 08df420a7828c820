# known-10: An import stores another refusal reason, pays another spelling of an ID again, and accepts a truncated file

Status: partly fixed

**Found by** the project itself, which listed it in docs/cli.md. **Promise:** I3, I6.

**The reason: fixed.** A refused row was ordered only against one failing limit, so the ledger could name another. Since [connectors-2](bug-connectors-2-import-rerun-pays-refused-row.md), all its limits
pass or fail as in file order. `any_order_within_stages_gives_the_outcomes_of_file_order` compares the reason and the account, and fails with the old planner.

**Leading zeros: partly fixed.** A spreadsheet turns `007` into `7`, which is another ID, so a rerun paid again. Normalizing IDs would change the stored ID of each `007` that has committed, and pay that again.
So the check looks up the other spellings, of up to 20 digits, of the first 4,096 unused numeric IDs in each window. If one has committed with the same content, the import stops before it submits.
`id_that_lost_its_leading_zeros_does_not_pay_again` fails on 0.3.0. It costs up to 80,000 lookups per window, and a new payment that equals an old one but for the zeros needs another ID.
A file whose only paid rows are outside the sample, and other edits of an ID, such as `INV-1` to `inv-1`, still pay again: a new ID is how a file asks for a new payment.

**Truncation: no fix is possible for the file alone.** A file that is cut after a row is byte for byte a valid shorter file. One that is cut inside its last number is a valid file without a
final line break, which RFC 4180 allows and spreadsheets write. Any rule that rejects the first rejects the second. Only outside information, which `--expected-total` gives, tells them apart.
`known_bug_truncated_file_imports_without_expected_total` is the expected failure.
