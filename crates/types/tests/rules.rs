//! Validation, roles and the placement hash.

use mergeledger_types::{
    AccountId, AssetId, Body, Leg, Limits, LimitsPatch, MAX_AMOUNT, PaymentId, Role, ShardCount,
    ShardId, SupplyChange,
};

const LEG: Leg = Leg { from: AccountId(1), to: AccountId(2), amount: 5, asset: AssetId(1) };

fn create_transfer(leg_count: usize) -> Body {
    Body::create_transfer(vec![LEG; leg_count])
}

fn create_account(limits: Limits) -> Body {
    Body::CreateAccount { account: AccountId(1), asset: AssetId(1), limits, reference: 0 }
}

fn create_mint(amount: u64) -> Body {
    Body::Mint(SupplyChange::new(AccountId(1), amount, AssetId(1)))
}

#[test]
fn validation_names_the_invalid_field() {
    let cases = [
        (Leg { amount: MAX_AMOUNT, ..LEG }.into(), None),
        (Leg { amount: MAX_AMOUNT + 1, ..LEG }.into(), Some("amount")),
        (Leg { amount: 0, ..LEG }.into(), Some("amount")),
        (Leg { to: LEG.from, ..LEG }.into(), Some("to")),
        (create_transfer(0), Some("legs")),
        (create_transfer(16), None),
        (create_transfer(17), Some("legs")),
        (create_mint(0), Some("amount")),
        (create_account(Limits { floor: 1, ..Limits::default() }), Some("floor")),
        (create_account(Limits { ceiling: -1, ..Limits::default() }), Some("ceiling")),
        (create_account(Limits { floor: i64::MIN, ceiling: 0, ..Limits::default() }), None),
    ];
    for (body, expected_field) in cases {
        assert_eq!(
            body.validate().err().map(|error| error.get_field_name()),
            expected_field,
            "{body:?}"
        );
    }
}

#[test]
fn creating_money_or_limits_needs_a_higher_role() {
    let cases = [
        (create_transfer(1), Role::Pay),
        (Body::Cancel, Role::Pay),
        (create_account(Limits::default()), Role::Pay),
        (create_mint(1), Role::Mint),
        (create_account(Limits { floor: -1, ..Limits::default() }), Role::Admin),
        (Body::UpdateAccount { account: AccountId(1), patch: LimitsPatch::default() }, Role::Admin),
    ];
    for (body, expected_role) in cases {
        let get_role = |id| {
            let actions = mergeledger_types::BodyView::from(&body).get_required_actions(id);
            actions.iter_actions().map(|action| action.get_lowest_role()).max().unwrap()
        };
        let import_id = PaymentId::from_import_step(AccountId(u64::MAX - 5), 3);
        assert_eq!(get_role(import_id), Role::Admin, "{body:?}");
        for id in [0, 7, import_id.0 | 1 << 80, import_id.0 ^ 1 << 63] {
            assert_eq!(get_role(PaymentId(id)), expected_role, "{body:?}");
        }
    }
}

/// The expected shards come from the reference C implementation of XXH3.
#[test]
fn placement_hash_is_stable() {
    let shard_count = ShardCount(120);
    let account_shards = [0, 7, u64::MAX].map(|id| shard_count.get_account_shard(AccountId(id)));
    let payment_shards = [0, 7, u128::MAX].map(|id| shard_count.get_payment_shard(PaymentId(id)));
    assert_eq!(account_shards, [93, 60, 38].map(ShardId));
    assert_eq!(payment_shards, [97, 33, 53].map(ShardId));
}
