# known-26: A peer's message panics its receiver, or expands without a bound

Status: partly fixed

**Found in** [fuzzing.md](fuzzing.md). **Promise:** F19.

**How it showed.** A well-formed Raft message that contradicts the receiver's log, such as a heartbeat that commits past its end, panics raft-rs. Concatenated batches of 18 bytes each decoded into 16,384 operations each.

**Cause.** raft-rs trusts its peers. `decode_batches` accepted batches of disk format 1 everywhere, and bounded only each one.

**Fix.**

- `sequencer/src/consensus/validation.rs` drops a message that no correct member sends, and logs the reason. It checks the type, the sender, the indices and terms against the log, and that entries and snapshots decode.
- Export pages and checked entries accept only the current batch format, in which each operation takes at least one byte. An entry of disk format 1 has at most 2^21 operations.

**Tests.** `message_that_contradicts_the_log_does_not_panic_a_member` sends 90,000 seeded messages to followers, leaders and members without a log. `concatenated_batches_have_a_total_bound` and
`batch_takes_at_least_one_byte_per_operation` are in `protocol/tests/codecs.rs`. The bug has no script.

**Wrong guess.** A first fix bounded the operations and legs of every entry. Its test showed that the current format cannot expand as assumed.
Dropping messages also hid the planted bug of a restarted voter, which the simulator had detected through the panic. So simulations panic on a dropped message, which also shows that correct members send none.

**Cost.** A follower decodes each Raft entry and snapshot twice. Not measured.

**What remains.** A node stops on a *committed* input that is invalid: a Raft entry that contradicts the state, such as a cut that skips a block, or a stream entry in a cut that does not decode.
Only a faulty node with a valid certificate can send one: `propose_entry` applies each Raft entry to the leader's own state first, with the same assertions.
A receiver has no safe alternative to stopping:

| Alternative | Why it is no fix |
| --- | --- |
| Apply the entry. | A cut that skips a block or a stream position omits payments, and one that repeats a position decides them again. |
| Skip the entry. | The receiver cannot tell whether the entry or its own state is wrong. If its state is, the other members apply the entry and confirm its payments, and two histories continue. |
| Replace the state with the leader's snapshot. | If the leader is the faulty node, this overwrites the correct state with the wrong one. |
| Reject the entry before it commits. | This protects only a majority whose state contradicts the entry. A member can still learn that others have committed it, as in the expected failure, and then has only the choices above. |

The expected failure is `known_bug_committed_entry_that_contradicts_the_state_panics_a_member`.

**Without the fix.** The first test panics in raft-rs, and `concatenated_batches_have_a_total_bound` fails.
