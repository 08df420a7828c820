# onset-2: Saturated links with long queues cost the sequencer its leader

Status: open

**Found by** the tester `onset` of 0.6.0, a model.

**How it showed.** Ten nodes in five rows had links of 6 Mbit/s with queues of 1.2 s, at twice their capacity. The leader changed 34 and 44 times per minute without a fault, and commits paused for up to 5.6 s. With a low load it changed twice. 0.5.0 has it too.

**Cause.** Not traced. The sequencer's messages wait in the network's queue. The [append window](append-window.md) bounds only new entries, so resent ones, bypass copies and transfers to falsely substituted nodes may fill the links.

**Fix.** None was tried.

**Test.** The expected failure `test_saturated_links_with_long_queues_keep_the_leader` had 18, 20 and 28 elections, against a bound of 2.
