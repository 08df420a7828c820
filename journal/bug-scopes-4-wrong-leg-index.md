# scopes-4: `payment settlements` prints wrong leg indices, so a refund pays the wrong payer

Status: fixed, except in a certificate's exports

**Found by** the tester `scopes`, a model. **Promise:** CR11.

**How it showed.** A certificate could read the legs 1 and 2 of a transfer. The table numbered them 0 and 1, so `payment refund --leg 1` paid 9,000 to another payer than the intended one.

**Cause.** The command counted the visible legs. Lookups and the feed removed hidden legs too, without any index, and showed a capture's first visible leg as its `amount`.

**Fix.** The command prints each leg's own index. A filtered record has a mask of its removed legs, which is never stored. With it, lookups, searches and the HTTP feed give each remaining leg its index in `leg`,
and omit `amount` if leg 0 is hidden. On the wire, the mask shares the varint of the actor, so unfiltered answers keep their bytes.

**What remains.** Nodes filter a certificate's export as whole blocks, and the rows of its settlement lists in their serialized form. Neither carries the mask. Archives store the same form of a block, so that needs a separate one for scoped exports, which was not attempted.
The libraries' `Leg` types have no index either. The `legs` of a settlement list have the right indices for every caller.

**Tests.** `settlements_command_prints_the_ledger_index_of_each_visible_leg`, `lookups_and_the_feed_have_the_ledger_index_of_each_visible_leg`, and the expected failure `known_bug_export_has_the_ledger_index_of_each_visible_leg`.
