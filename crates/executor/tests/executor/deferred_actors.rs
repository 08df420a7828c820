//! The actors of deferred payments in checkpoints of disk formats 3 and 4. See history-1.

use mergeledger_executor::{HashSeed, ShardLedger};
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;

use crate::operations::*;
use crate::row::Row;

const HOLD: PaymentId = PaymentId(1);
/// The bytes of the queue's actors in a checkpoint.
const DEFERRED_ACTORS: [u8; 5] = [2, 2, 2, 3, 3];

struct Fixture {
    row: Row,
    actors: Actors,
    /// Of the last two blocks, which have deferred the captures of actors 2 and 3.
    inputs: [OperationTable; 2],
}

impl Fixture {
    fn new() -> Self {
        let mut row = Row::with_balances(1, &[2000]).use_rules_version(RulesVersion::WALLET);
        let hold = Hold::new(AccountId(0), 600, ASSET, Expiry::AfterSeconds(60));
        row.execute_block(&[Operation { id: HOLD, body: Body::Hold(hold) }]);
        row.actor = ActorId(3);
        let actors = row.build_inputs(&[]).remove(0).actors;
        let inputs = [(2, 0..5), (3, 5..7)].map(|(actor, keys)| {
            let captures = create_captures(keys);
            row.actor = ActorId(actor);
            let input = row.build_inputs(&captures).remove(0).operations;
            row.execute_block(&captures);
            input
        });
        assert_eq!(row.ledgers[0].get_deferred_count(), 5);
        Self { row, actors, inputs }
    }

    fn get_digest(&self) -> ShardDigest {
        self.row.ledgers[0].compute_digest()
    }

    fn open_released_checkpoint(&self) -> ShardLedger {
        open_released_checkpoint(&self.row.ledgers[0], &DEFERRED_ACTORS)
    }

    fn find_input(&self, block: BlockNumber) -> Option<(OperationTable, Vec<u32>)> {
        let input = self.inputs.get((block.0 + 1 - self.row.get_block().0) as usize)?;
        Some((input.clone(), Vec::new()))
    }

    fn assert_recovery_is_exact(&self, ledger: &ShardLedger) {
        assert!(!ledger.has_lost_actors());
        assert_eq!(ledger.encode_checkpoint(), self.row.ledgers[0].encode_checkpoint());
    }
}

/// Each capture takes the whole hold for a missing payee, so a block refuses one and defers the others.
fn create_captures(keys: std::ops::Range<u64>) -> Vec<Operation> {
    let create_capture = |key: u64| {
        let action = SettlementAction::create_capture(AccountId(9 + key), None);
        Settlement::new(HOLD, PaymentId(key.into()), action).into_operation()
    };
    keys.map(create_capture).collect()
}

/// Opens the checkpoint of `ledger` as release 0.5.0 would have written it, without `deferred_actors`.
fn open_released_checkpoint(ledger: &ShardLedger, deferred_actors: &[u8]) -> ShardLedger {
    let (mut bytes, length) = (ledger.encode_checkpoint(), deferred_actors.len());
    let offset = bytes.windows(length).position(|it| it == deferred_actors).unwrap();
    bytes.drain(offset..offset + length);
    bytes[0] &= !(1 << 5);
    let opened = decode_checkpoint(&bytes);
    assert!(opened.has_lost_actors() && opened.compute_digest() != ledger.compute_digest());
    opened
}

fn decode_checkpoint(bytes: &[u8]) -> ShardLedger {
    ShardLedger::decode_checkpoint(ShardId(0), ShardCount(1), HashSeed(2), bytes).unwrap()
}

#[test]
fn checkpoint_keeps_the_actors_of_deferred_payments() {
    let fixture = Fixture::new();
    let ledger = decode_checkpoint(&fixture.row.ledgers[0].encode_checkpoint());
    assert_eq!((ledger.has_lost_actors(), ledger.compute_digest()), (false, fixture.get_digest()));
    assert_eq!(fixture.row.ledgers[0].find_checkpoint_omission(), None);
}

#[test]
fn lost_actors_are_taken_from_the_blocks_that_deferred_the_payments() {
    let fixture = Fixture::new();
    let mut ledger = fixture.open_released_checkpoint();
    ledger.recover_actors_from_inputs(|block| fixture.find_input(block));
    fixture.assert_recovery_is_exact(&ledger);
}

#[test]
fn committed_digest_determines_the_actors_that_the_log_lacks() {
    let fixture = Fixture::new();
    for logged_block in [None, Some(fixture.row.get_block())] {
        let mut ledger = fixture.open_released_checkpoint();
        ledger.recover_actors_from_inputs(|block| {
            fixture.find_input(block).filter(|_| Some(block) == logged_block)
        });
        ledger.recover_actors_from_list(&fixture.actors);
        assert!(ledger.has_lost_actors());
        ledger.recover_actors_from_digest(&fixture.actors, fixture.get_digest());
        fixture.assert_recovery_is_exact(&ledger);
    }
}

/// upgrades-1. Each ID is also skipped, cancelled and repeated, by three other actors.
#[test]
fn id_with_several_senders_in_one_block_gets_the_actor_of_its_admitted_index() {
    let fixture = Fixture::new();
    let mut ledger = fixture.open_released_checkpoint();
    ledger.recover_actors_from_inputs(|block| {
        let (input, _) = fixture.find_input(block)?;
        let copy_operations = |actor| input.iter_operations().map(move |it| (it, ActorId(actor)));
        let cancels = copy_operations(4)
            .map(|(operation, actor)| (Operation { body: Body::Cancel, ..operation }, actor));
        let entries =
            copy_operations(1).chain(cancels).chain(input.iter_entries()).chain(copy_operations(5));
        Some((OperationTable::from_entries(entries), Vec::from_iter(0..input.len() as u32)))
    });
    fixture.assert_recovery_is_exact(&ledger);
}

#[test]
#[should_panic(expected = "lacks its actor")]
fn state_that_no_actors_make_equal_executes_no_block() {
    let mut fixture = Fixture::new();
    let mut ledger = fixture.open_released_checkpoint();
    let digest = fixture.get_digest();
    ledger.recover_actors_from_digest(
        &fixture.actors,
        ShardDigest { state: !digest.state, ..digest },
    );
    fixture.row.ledgers[0] = ledger;
    fixture.row.execute_block(&[]);
}

/// Without the log, 31 payments of three actors have too many combinations.
#[test]
#[should_panic(expected = "the search has failed")]
fn known_bug_committed_digest_determines_the_actors_of_many_payments() {
    let mut fixture = Fixture::new();
    for (actor, keys) in [(3, 10..24), (4, 24..38)] {
        fixture.row.actor = ActorId(actor);
        fixture.row.execute_block(&create_captures(keys));
    }
    let ledger = &fixture.row.ledgers[0];
    let actors = [[2].as_slice(), &[3; 16], &[4; 14]].concat();
    let mut ledger = open_released_checkpoint(ledger, &actors);
    let actors = fixture.row.build_inputs(&[]).remove(0).actors;
    ledger.recover_actors_from_digest(&actors, fixture.get_digest());
    assert!(!ledger.has_lost_actors(), "the search has failed");
}
