//! Chains in the encoding of releases 0.3.0 and 0.4.0.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures_util::FutureExt;
use mergeledger_protocol::config::NodeRecord;
use mergeledger_protocol::rules::{RulesActivation, RulesVersion};
use mergeledger_types::{
    AccountId, Actor, ActorId, Actors, AssetId, Body, ClusterId, Credential, Leg, LegPortion,
    LegacyCheck, NodeId, Operation, Outcome, Role, Scope, Settlement, SettlementAction, ShardCount,
};

use super::encoding::{HashedRequest, derive_settlement_id, hash_key};
use super::*;

const PAYMENT: PaymentId = PaymentId(1);
const HOLDS: u64 = 100;
const END_BLOCK: BlockNumber = BlockNumber(10);
/// The first block of release 0.6.0.
const UPGRADE_BLOCK: BlockNumber = BlockNumber(50);

/// The records, the number of lookups so far, and the actors.
#[derive(Default)]
struct FakeHistory(BTreeMap<PaymentId, StoredOperation>, Cell<usize>, Actors);

impl History for FakeHistory {
    fn get_end_block(&self) -> BlockNumber {
        END_BLOCK
    }

    async fn get_current_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        let node =
            NodeRecord { id: NodeId(1), row: 0, address: String::new(), accepts_replicas: true };
        let interval = std::time::Duration::from_secs(1);
        let mut config = ClusterConfig::new(ClusterId(1), vec![node], 1, ShardCount(1), interval);
        config.rules = vec![
            RulesActivation { version: RulesVersion::WALLET, first_block: END_BLOCK },
            RulesActivation { version: RulesVersion::PROTOCOL_6, first_block: UPGRADE_BLOCK },
        ];
        config.audit_log.actors = self.2.clone();
        Ok(Arc::new(config))
    }

    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        self.1.update(|count| count + 1);
        Ok(ids.iter().map(|id| self.0.get(id).cloned()).collect())
    }
}

impl FakeHistory {
    /// Commits `PAYMENT` with `legs`, each of which is `(from, to, amount)`.
    fn new(legs: &[(u64, u64, u64)]) -> Self {
        let mut history = Self::default();
        history.commit_transfer(PAYMENT, legs, 0, 0);
        history
    }

    fn commit_transfer(
        &mut self,
        id: PaymentId,
        legs: &[(u64, u64, u64)],
        code: u16,
        reference: u128,
    ) {
        let create_leg = |&(from, to, amount)| Leg {
            from: AccountId(from),
            to: AccountId(to),
            amount,
            asset: AssetId(1),
        };
        let legs = legs.iter().map(create_leg).collect();
        let body = Body::Transfer { legs, code, reference, memo: Default::default() };
        let outcome = Outcome::new(BlockNumber(1), None);
        self.0.insert(id, StoredOperation::new(Operation { id, body }, outcome));
    }

    /// Commits the first settlement of `payment`, under the key 7.
    fn commit_settlement(
        &mut self,
        payment: PaymentId,
        request: HashedRequest,
        legs: &[(u64, u64, u64)],
    ) -> PaymentId {
        let (id, code) = (derive_settlement_id(payment, 0), u16::MAX >> (16 - legs.len()));
        let key_hash = u128::from(hash_key(PaymentId(7)));
        self.commit_transfer(
            id,
            legs,
            code,
            key_hash << 64 | u128::from(request.compute_hash()) << 32,
        );
        id
    }

    /// Stores `body` at the settlement IDs with `indices`, as a credential of 0.5.0 with `scope` did.
    fn import_records(&mut self, scope: Scope, indices: impl Iterator<Item = u32>, body: &Body) {
        let credential = Credential::Token { name: "import".into() };
        let actor =
            Actor { credential, scope, first_block: END_BLOCK, is_revoked: false, end_block: None };
        self.2 = Actors(Arc::new(vec![actor]));
        for id in indices.map(|index| derive_settlement_id(PAYMENT, index)) {
            let operation = Operation { id, body: body.clone() };
            let stored = StoredOperation::new(operation, Outcome::new(BlockNumber(49), None));
            self.0.insert(id, StoredOperation { actor: ActorId(1), ..stored });
        }
    }

    fn read_list(&self, payment: PaymentId) -> PaymentSettlements {
        list_settlements(self, &[payment]).now_or_never().unwrap().unwrap().remove(0).unwrap()
    }

    /// Returns the payer and the remainder of each leg.
    fn read_legs(&self, payment: PaymentId) -> Vec<(AccountId, u64)> {
        self.read_list(payment)
            .state
            .unwrap()
            .legs
            .iter()
            .map(|it| (it.payer, it.remainder))
            .collect()
    }

    fn create_settlement(
        &self,
        parent: PaymentId,
        key: u128,
        action: SettlementAction,
    ) -> Settlement {
        let parent_state = mergeledger_types::ParentState::from_record(&self.0[&parent]).unwrap();
        Settlement { parent_state, ..Settlement::new(parent, PaymentId(key), action) }
    }

    /// Returns `None` if the key is unused, and else whether `action` repeats its request.
    fn match_key(&self, key: u128, action: SettlementAction) -> Option<bool> {
        let settlements = vec![self.create_settlement(PAYMENT, key, action)];
        match check_settlements(self, settlements).now_or_never().unwrap().unwrap()[0] {
            LegacyCheck::New(_) => None,
            LegacyCheck::Repeat { .. } => Some(true),
            LegacyCheck::Conflict => Some(false),
        }
    }
}

fn create_portion(leg_index: u16, amount: Option<u64>) -> LegPortion {
    LegPortion { leg_index: Some(leg_index), amount }
}

/// The IDs, codes and references are those that release 0.4.0 stored for these requests.
#[test]
fn stored_settlements_keep_their_keys_and_bound_their_payment() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100), (2, HOLDS, 100)]);
    let capture = SettlementAction::Capture {
        portion: create_portion(1, Some(6)),
        to: Some(AccountId(9)),
        release_remainder: false,
        extra_legs: Default::default(),
    };
    let settlements: [(_, _, _, &[_], _, _); 3] = [
        (
            SettlementAction::Refund(vec![create_portion(0, Some(5))]),
            0xaf034697_ed32_ee8b_d073_45ff07a6b0c4,
            1,
            &[(HOLDS, 1, 5)],
            0xd0a66a65_c7528968_f1389083_00000000,
            [95, 100],
        ),
        (
            capture,
            0xdacf9995_0384_d815_0c68_881fb18268b7,
            2,
            &[(HOLDS, 9, 6)],
            0x26f2a114_8cf52011_b8e307a5_00000001,
            [95, 94],
        ),
        (
            SettlementAction::create_refund(None),
            0xa41e2def_f15f_06c7_7f2d_890fdfc8e632,
            3,
            &[(HOLDS, 1, 95), (HOLDS, 2, 94)],
            0xcccf6ae5_672fb05e_074eecdb_00000002,
            [0, 0],
        ),
    ];
    for (key, (action, id, code, legs, reference, remainders)) in (0..).zip(settlements) {
        assert_eq!(history.match_key(key, action.clone()), None);
        history.commit_transfer(PaymentId(id), legs, code, reference);
        assert_eq!(history.match_key(key, action), Some(true));
        assert_eq!(history.match_key(key, SettlementAction::create_refund(Some(5))), Some(false));
        assert_eq!(
            history.read_legs(PAYMENT),
            [(AccountId(1), remainders[0]), (AccountId(2), remainders[1])]
        );
    }
}

#[test]
fn replayed_row_counts_after_a_gap_and_without_its_reference() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100)]);
    history.commit_transfer(derive_settlement_id(PAYMENT, 3), &[(HOLDS, 1, 60)], 0, 0);
    assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), 40)]);
}

#[test]
fn long_chain_is_read_completely() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 5000)]);
    for index in 0..1000 {
        let id = derive_settlement_id(PAYMENT, index);
        history.commit_transfer(id, &[(HOLDS, 1, 1)], 1, 1 << 64 | u128::from(index));
    }
    assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), 4000)]);
}

#[test]
fn key_rejects_another_amount_with_the_same_request_hash() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100_000)]);
    let [first, second] =
        [24_074, 27_599].map(|amount| [LegPortion { leg_index: None, amount: Some(amount) }]);
    let request = HashedRequest::Refund(&first);
    assert_eq!(request.compute_hash(), HashedRequest::Refund(&second).compute_hash());
    history.commit_settlement(PAYMENT, request, &[(HOLDS, 1, 24_074)]);
    assert_eq!(history.match_key(7, SettlementAction::Refund(first.into())), Some(true));
    assert_eq!(history.match_key(7, SettlementAction::Refund(second.into())), Some(false));
}

#[test]
fn repeat_may_list_its_legs_in_another_order_but_not_ask_for_their_remainders() {
    for leg_count in [2, 7, 8, 16] {
        let mut history = FakeHistory::new(&vec![(1, HOLDS, 100); leg_count]);
        let create_portions = |amount| {
            Vec::from_iter((0..leg_count as u16).rev().map(|index| create_portion(index, amount)))
        };
        let mut portions = create_portions(Some(5));
        let legs = vec![(HOLDS, 1, 5); leg_count];
        history.commit_settlement(PAYMENT, HashedRequest::Refund(&portions), &legs);
        for _ in 0..3 {
            let action = SettlementAction::Refund(portions.clone());
            assert_eq!(history.match_key(7, action), Some(true));
            portions.rotate_left(1);
        }
        let action = SettlementAction::Refund(create_portions(None));
        assert_eq!(history.match_key(7, action), Some(false));
    }
}

#[test]
fn payer_of_a_chain_of_captures_is_that_of_its_first_transfer() {
    let (mut history, mut payment) = (FakeHistory::new(&[(7, HOLDS, 50)]), PAYMENT);
    for from in HOLDS..HOLDS + 100 {
        let (portion, to) = (LegPortion::default(), AccountId(from + 1));
        let request = HashedRequest::Capture { portion, to, release_remainder: false };
        payment = history.commit_settlement(payment, request, &[(from, to.0, 50)]);
    }
    assert_eq!(history.read_legs(payment), [(AccountId(7), 50)]);
}

/// Commits the refund of the remainder of `PAYMENT` under the key 7, with `leg`.
fn create_refunded_history(leg: (u64, u64, u64)) -> (FakeHistory, PaymentId) {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100)]);
    let id = history.commit_settlement(PAYMENT, HashedRequest::RefundRemainder, &[leg]);
    (history, id)
}

/// upgrades-3.
#[test]
fn settlement_that_a_global_credential_imported_into_0_5_0_counts() {
    let unscoped = Scope::from(Role::Pay);
    let ranged = Scope { debit_accounts: "100".parse().unwrap(), ..unscoped.clone() };
    let namespaced = Scope { namespace: "shop".to_owned().try_into().unwrap(), ..unscoped.clone() };
    for (block, scope, is_counted) in [
        (49, &unscoped, true),
        (50, &unscoped, false),
        (49, &ranged, true),
        (50, &ranged, false),
        (49, &namespaced, false),
    ] {
        let (mut history, id) = create_refunded_history((HOLDS, 1, 100));
        let credential = Credential::Token { name: "import".into() };
        let actor = Actor {
            credential,
            scope: scope.clone(),
            first_block: END_BLOCK,
            is_revoked: false,
            end_block: None,
        };
        history.2 = Actors(Arc::new(vec![actor]));
        let stored = history.0.get_mut(&id).unwrap();
        (stored.outcome, stored.actor) = (Outcome::new(BlockNumber(block), None), ActorId(1));
        assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), if is_counted { 0 } else { 100 })]);
        assert_eq!(
            history.match_key(7, SettlementAction::create_refund(None)).is_some(),
            is_counted
        );
    }
}

fn create_ranged_scope(account: u64) -> Scope {
    Scope { debit_accounts: account.to_string().parse().unwrap(), ..Scope::from(Role::Pay) }
}

/// Returns a transfer of 1 to account 1.
fn create_transfer_body(from: u64) -> Body {
    FakeHistory::new(&[(from, 1, 1)]).0[&PAYMENT].operation.body.clone()
}

/// Returns the last index of each range that a scan would read if it kept every record.
fn list_sparse_indices() -> impl Iterator<Item = u32> {
    (0..300).scan(0, |end_index, record_count| {
        *end_index += record_count.max(4);
        Some(*end_index - 1)
    })
}

/// respell-1.
#[test]
fn transfers_of_another_tenant_extend_a_scan_by_a_bounded_range() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100)]);
    history.import_records(
        create_ranged_scope(66),
        list_sparse_indices(),
        &create_transfer_body(66),
    );
    assert_eq!(history.read_list(PAYMENT).settlements, []);
    assert_eq!(history.1.get(), 47, "the parent, 45 ranges with a record, and one without");
}

/// respell-1.
#[test]
fn transfers_of_one_payee_extend_a_scan_by_a_bounded_range() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100), (1, 66, 5000)]);
    history.import_records(
        create_ranged_scope(66),
        list_sparse_indices(),
        &create_transfer_body(66),
    );
    assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), 100), (AccountId(1), 5000 - 45)]);
    assert_eq!(history.1.get(), 47, "the parent, 45 ranges with a record, and one without");
}

/// Returns the remainder of 9,000 after 2,000 old refunds of 1, and 3,000 that `scope` imported.
fn read_remainder_after_long_import(scope: Scope) -> u64 {
    let mut history = FakeHistory::new(&[(1, HOLDS, 9000)]);
    for index in 0..2000 {
        history.commit_transfer(derive_settlement_id(PAYMENT, index), &[(HOLDS, 1, 1)], 0, 0);
    }
    history.import_records(scope, 2000..5000, &create_transfer_body(HOLDS));
    history.read_legs(PAYMENT)[0].1
}

/// respell-1.
#[test]
fn import_is_bounded_only_with_ranges_and_from_the_last_old_settlement() {
    assert_eq!(read_remainder_after_long_import(Scope::from(Role::Pay)), 4000);
    assert_eq!(read_remainder_after_long_import(create_ranged_scope(HOLDS)), 7000 - 1024);
}

/// upgrades-3.
#[test]
#[should_panic(expected = "the remainder omits imported refunds")]
fn known_bug_every_refund_that_a_credential_with_ranges_imported_counts() {
    let remainder = read_remainder_after_long_import(create_ranged_scope(HOLDS));
    assert_eq!(remainder, 4000, "the remainder omits imported refunds");
}

/// respell-2.
#[test]
fn imported_record_is_listed_only_if_it_is_a_transfer() {
    for scope in [create_ranged_scope(66), Scope::from(Role::Pay)] {
        let mut history = FakeHistory::new(&[(1, HOLDS, 100)]);
        history.import_records(scope, 0..1, &Body::Cancel);
        assert_eq!(history.read_list(PAYMENT).settlements, []);
    }
}

#[test]
fn imported_refund_counts_after_the_transfers_of_another_tenant() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100)]);
    history.import_records(create_ranged_scope(66), 0..20, &create_transfer_body(66));
    history.import_records(Scope::from(Role::Pay), 20..21, &create_transfer_body(HOLDS));
    assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), 99)]);
    assert_eq!(history.read_list(PAYMENT).settlements.len(), 1);
}

/// last-4.
#[test]
fn cancels_of_a_credential_without_transfers_extend_a_scan_by_a_bounded_range() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 100)]);
    let scope = Scope { actions: "cancel".parse().unwrap(), ..Scope::from(Role::Pay) };
    history.import_records(scope, list_sparse_indices(), &Body::Cancel);
    assert_eq!(history.read_list(PAYMENT).settlements, []);
    assert_eq!(history.1.get(), 47, "the parent, 45 ranges with a record, and one without");
}

/// copies-1.
#[test]
fn imported_refund_counts_after_cancelled_refusals() {
    for scope in [create_ranged_scope(HOLDS), Scope::from(Role::Pay)] {
        let mut history = FakeHistory::new(&[(1, HOLDS, 100)]);
        history.import_records(scope.clone(), 0..20, &Body::Cancel);
        history.import_records(scope, 20..21, &create_transfer_body(HOLDS));
        assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), 99)]);
        assert_eq!(history.read_list(PAYMENT).settlements.len(), 1);
    }
}

#[test]
fn settlement_counts_only_if_an_earlier_release_accepted_it() {
    for (block, actor, is_legacy) in [(9, 0, true), (13, 0, true), (10, 1, false), (100, 0, false)]
    {
        let (mut history, id) = create_refunded_history((HOLDS, 1, 100));
        let stored = history.0.get_mut(&id).unwrap();
        (stored.outcome, stored.actor) = (Outcome::new(BlockNumber(block), None), ActorId(actor));
        assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), if is_legacy { 0 } else { 100 })]);
        assert_eq!(
            history.match_key(7, SettlementAction::create_refund(None)).is_some(),
            is_legacy
        );
    }
}

#[test]
fn transfer_from_another_account_is_no_settlement() {
    let (history, _) = create_refunded_history((66, 1, 100));
    assert_eq!(history.read_legs(PAYMENT), [(AccountId(1), 100)]);
    assert_eq!(history.read_list(PAYMENT).settlements, []);
    assert_eq!(history.match_key(7, SettlementAction::create_refund(None)), None);
}

#[test]
fn transfer_to_another_account_is_not_replayed_as_a_refund() {
    let (history, _) = create_refunded_history((HOLDS, 66, 100));
    assert_eq!(history.match_key(7, SettlementAction::create_refund(None)), Some(false));
}

/// upgrades-3. The payee of one leg may have forged the record in 0.5.0.
#[test]
fn transfer_that_leaves_a_remainder_is_not_replayed_as_its_refund() {
    for legs in [&[(HOLDS, 1, 100)][..], &[(HOLDS, 1, 100), (66, 1, 99)]] {
        let mut history = FakeHistory::new(&[(1, HOLDS, 100), (1, 66, 100)]);
        history.commit_settlement(PAYMENT, HashedRequest::RefundRemainder, legs);
        assert_eq!(history.match_key(7, SettlementAction::create_refund(None)), Some(false));
    }
}

#[test]
fn ancestor_must_be_old_and_have_paid_the_amount_to_the_debited_account() {
    for (leg, actor, payer) in
        [((66, 7, 50), 0, 66), ((66, 7, 50), 1, 7), ((66, 67, 50), 0, 7), ((66, 7, 49), 0, 7)]
    {
        let mut history = FakeHistory::new(&[leg]);
        history.0.get_mut(&PAYMENT).unwrap().actor = ActorId(actor);
        let id = history.commit_settlement(PAYMENT, HashedRequest::RefundRemainder, &[(7, 8, 50)]);
        assert_eq!(history.read_legs(id), [(AccountId(payer), 50)], "{leg:?}, actor {actor}");
    }
}

#[test]
fn parents_of_a_batch_share_their_lookups() {
    let (mut history, parents) = (FakeHistory::default(), (1..=1000).map(PaymentId));
    for parent in parents.clone() {
        history.commit_transfer(parent, &[(1, HOLDS, 100)], 1, 1 << 64);
        history.commit_settlement(parent, HashedRequest::RefundRemainder, &[(HOLDS, 1, 100)]);
    }
    let create_refund =
        |it| history.create_settlement(it, 7, SettlementAction::create_refund(None));
    let checks = check_settlements(&history, parents.map(create_refund).collect());
    let checks = checks.now_or_never().unwrap().unwrap();
    assert!(checks.iter().all(|check| matches!(check, LegacyCheck::Repeat { .. })));
    assert_eq!(history.1.get(), 4, "the parents, their ancestors, and two ranges of indices");
}

#[test]
fn answer_ends_after_a_long_list() {
    let mut history = FakeHistory::new(&[(1, HOLDS, 5000)]);
    for index in 0..600 {
        history.commit_transfer(derive_settlement_id(PAYMENT, index), &[(HOLDS, 1, 1)], 0, 0);
    }
    let lists = list_settlements(&history, &[PAYMENT; 32]).now_or_never().unwrap().unwrap();
    assert_eq!(Vec::from_iter(lists.iter().flatten().map(|it| it.settlements.len())), [600, 600]);
}
