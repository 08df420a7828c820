# scopes-4: `payment settlements` prints wrong leg indices, so a refund pays the wrong payer

Status: fixed

**Found by** the tester `scopes`, a model. **Promise:** CR11.

**How it showed.** A certificate could read the legs 1 and 2 of a transfer. The table numbered them 0 and 1, so `payment refund --leg 1` paid 9,000 to another payer than the intended one.

**Cause.** The command counted the visible legs. Lookups and the feed removed hidden legs too, without any index, and showed a capture's first visible leg as its `amount`.

**Fix.** The command prints each leg's own index. A filtered record has a mask of its removed legs, which is never stored. With it, lookups, searches and the HTTP feed give each remaining leg its index in `leg`,
and omit `amount` if leg 0 is hidden. On the wire, the mask shares the varint of the actor, so unfiltered answers keep their bytes.

**Exports and libraries.** Nodes filter a certificate's export as whole blocks, and the rows of its settlement lists in their serialized form. Neither carried the mask, and `export payments --account` dropped legs without an index too.
A filtered block now has the masks of its records, and a listed record its own. A first guess was that archives store the wire form of a block, which would have needed a second form. They do not.
JSON rows have `leg` whenever one is omitted. A CSV export that can omit legs has the last column `leg`; an unfiltered one keeps its columns.
Python has `Payment.leg_indices`, Go `Payment.LegIndices`, and TypeScript `leg` in each leg. A field in Go's and Python's `Leg` was rejected, because callers also submit that type.

**Cost.** One byte per exported block and per listed record. Go scans each payment's JSON a second time, which was not measured.

**Tests.** `settlements_command_prints_the_ledger_index_of_each_visible_leg`, `lookups_and_the_feed_have_the_ledger_index_of_each_visible_leg`, `export_has_the_ledger_index_of_each_printed_leg` (the former expected failure, with more cases),
`listed_settlement_has_the_ledger_index_of_each_visible_leg`, and the conformance test `test_visible_leg_has_its_index_in_the_payment`.
