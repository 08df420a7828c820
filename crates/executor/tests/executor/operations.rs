//! Short constructors of operations.

use mergeledger_types::*;

pub const ASSET: AssetId = AssetId(1);
pub const OTHER_ASSET: AssetId = AssetId(2);
pub const UNREGISTERED_ASSET: AssetId = AssetId(3);

/// Each leg is (from, to, amount).
pub fn build_transfer(legs: &[(u64, u64, u64)]) -> Body {
    let build_leg = |&(from, to, amount)| Leg {
        from: AccountId(from),
        to: AccountId(to),
        amount,
        asset: ASSET,
    };
    Body::create_transfer(legs.iter().map(build_leg))
}

pub fn build_payment(from: u64, to: u64, amount: u64) -> Body {
    build_transfer(&[(from, to, amount)])
}

pub fn build_supply_change(account: u64, amount: u64, asset: AssetId) -> SupplyChange {
    SupplyChange::new(AccountId(account), amount, asset)
}

pub fn build_mint(account: u64, amount: u64) -> Body {
    Body::Mint(build_supply_change(account, amount, ASSET))
}

pub fn build_burn(account: u64, amount: u64) -> Body {
    Body::Burn(build_supply_change(account, amount, ASSET))
}

pub fn build_creation(account: u64, asset: AssetId, limits: Limits) -> Body {
    Body::CreateAccount { account: AccountId(account), asset, limits, reference: 0 }
}

/// `edit` sets the fields of an empty patch.
pub fn build_update(account: u64, edit: impl FnOnce(&mut LimitsPatch)) -> Body {
    let mut patch = LimitsPatch::default();
    edit(&mut patch);
    Body::UpdateAccount { account: AccountId(account), patch }
}

pub fn build_operation(id: u128, body: Body) -> Operation {
    Operation { id: PaymentId(id), body }
}
