//! Accounts and assets.

use mergeledger_client::Asset;
use mergeledger_types::{Account, AccountId, BlockNumber};
use serde::Serialize;
use utoipa::ToSchema;

use crate::Decimal;

/// An account as of `block`.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AccountResponse {
    #[schema(value_type = String)]
    pub id: Decimal<u64>,
    #[schema(format = Int64)]
    pub asset: u32,
    /// Minor units. It includes `held`.
    #[schema(value_type = String)]
    pub balance: Decimal<i64>,
    pub block: u64,
    #[schema(value_type = String)]
    pub floor: Decimal<i64>,
    #[schema(value_type = String)]
    pub ceiling: Decimal<i64>,
    #[schema(value_type = Option<String>, required)]
    pub debit_cap_per_block: Option<Decimal<u64>>,
    #[schema(value_type = Option<String>, required)]
    pub credit_cap_per_block: Option<Decimal<u64>>,
    pub debits_frozen: bool,
    pub credits_frozen: bool,
    #[schema(value_type = String)]
    pub reference: Decimal<u128>,
    #[schema(value_type = Option<String>, required)]
    pub debit_cap_per_day: Option<Decimal<u64>>,
    #[schema(value_type = Option<String>, required)]
    pub credit_cap_per_day: Option<Decimal<u64>>,
    #[schema(value_type = Option<String>, required)]
    pub debit_cap_per_month: Option<Decimal<u64>>,
    #[schema(value_type = Option<String>, required)]
    pub credit_cap_per_month: Option<Decimal<u64>>,
    pub utc_offset_seconds: i32,
    /// What counts towards `debit_cap_per_day`, or `null` without that cap.
    #[schema(value_type = Option<String>, required)]
    pub debited_this_day: Option<Decimal<u64>>,
    /// What counts towards `credit_cap_per_day`, or `null` without that cap.
    #[schema(value_type = Option<String>, required)]
    pub credited_this_day: Option<Decimal<u64>>,
    /// What counts towards `debit_cap_per_month`, or `null` without that cap.
    #[schema(value_type = Option<String>, required)]
    pub debited_this_month: Option<Decimal<u64>>,
    /// What counts towards `credit_cap_per_month`, or `null` without that cap.
    #[schema(value_type = Option<String>, required)]
    pub credited_this_month: Option<Decimal<u64>>,
    #[schema(format = Int64, required)]
    pub debit_count_per_day: Option<u32>,
    #[schema(format = Int64, required)]
    pub credit_count_per_day: Option<u32>,
    /// What counts towards `debit_count_per_day`, or `null` without that limit.
    #[schema(format = Int64, required)]
    pub debit_count_this_day: Option<u32>,
    /// What counts towards `credit_count_per_day`, or `null` without that limit.
    #[schema(format = Int64, required)]
    pub credit_count_this_day: Option<u32>,
    /// The sum of the remainders of the account's open holds.
    #[schema(value_type = String)]
    pub held: Decimal<u64>,
    /// `balance - held`. The floor bounds it.
    #[schema(value_type = String)]
    pub available: Decimal<i64>,
}

impl AccountResponse {
    pub fn new(account: &Account, block: BlockNumber) -> Self {
        let (limits, periods, usage) =
            (account.limits, account.limits.periods, account.period_usage);
        Self {
            id: Decimal(account.id.0),
            asset: account.asset.0,
            balance: Decimal(account.balance),
            block: block.0,
            floor: Decimal(limits.floor),
            ceiling: Decimal(limits.ceiling),
            debit_cap_per_block: limits.debit_cap_per_block.map(Decimal),
            credit_cap_per_block: limits.credit_cap_per_block.map(Decimal),
            debits_frozen: limits.debits_frozen,
            credits_frozen: limits.credits_frozen,
            reference: Decimal(account.reference),
            debit_cap_per_day: periods.debit_cap_per_day.map(Decimal),
            credit_cap_per_day: periods.credit_cap_per_day.map(Decimal),
            debit_cap_per_month: periods.debit_cap_per_month.map(Decimal),
            credit_cap_per_month: periods.credit_cap_per_month.map(Decimal),
            utc_offset_seconds: periods.utc_offset_seconds,
            debited_this_day: periods.debit_cap_per_day.map(|_| Decimal(usage.debited_this_day)),
            credited_this_day: periods.credit_cap_per_day.map(|_| Decimal(usage.credited_this_day)),
            debited_this_month: periods
                .debit_cap_per_month
                .map(|_| Decimal(usage.debited_this_month)),
            credited_this_month: periods
                .credit_cap_per_month
                .map(|_| Decimal(usage.credited_this_month)),
            debit_count_per_day: periods.debit_count_per_day,
            credit_count_per_day: periods.credit_count_per_day,
            debit_count_this_day: periods.debit_count_per_day.map(|_| usage.debit_count_this_day),
            credit_count_this_day: periods
                .credit_count_per_day
                .map(|_| usage.credit_count_this_day),
            held: Decimal(account.held),
            available: Decimal(account.get_available()),
        }
    }
}

/// Several accounts as of one block.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AccountListResponse {
    pub block: u64,
    /// The accounts that exist, in request order.
    pub accounts: Vec<AccountResponse>,
    /// The requested IDs that have no account.
    #[schema(value_type = Vec<String>)]
    pub missing: Vec<Decimal<u64>>,
}

impl AccountListResponse {
    pub fn new(ids: &[AccountId], accounts: &[Option<Account>], block: BlockNumber) -> Self {
        Self {
            block: block.0,
            accounts: accounts
                .iter()
                .flatten()
                .map(|found| AccountResponse::new(found, block))
                .collect(),
            missing: list_missing_ids(ids, accounts),
        }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct CurrentBalanceResponse {
    /// The account's ID.
    #[schema(value_type = String)]
    pub id: Decimal<u64>,
    #[schema(format = Int64)]
    pub asset: u32,
    /// Minor units. It includes `held`.
    #[schema(value_type = String)]
    pub balance: Decimal<i64>,
    /// The sum of the remainders of the account's open holds.
    #[schema(value_type = String)]
    pub held: Decimal<u64>,
    /// `balance - held`.
    #[schema(value_type = String)]
    pub available: Decimal<i64>,
}

/// The balances of several accounts as of one block.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct BalanceListResponse {
    pub block: u64,
    /// Of the accounts that exist, in request order.
    pub balances: Vec<CurrentBalanceResponse>,
    /// The requested IDs that have no account.
    #[schema(value_type = Vec<String>)]
    pub missing: Vec<Decimal<u64>>,
}

impl BalanceListResponse {
    pub fn new(ids: &[AccountId], accounts: &[Option<Account>], block: BlockNumber) -> Self {
        let create_balance = |account: &Account| CurrentBalanceResponse {
            id: Decimal(account.id.0),
            asset: account.asset.0,
            balance: Decimal(account.balance),
            held: Decimal(account.held),
            available: Decimal(account.get_available()),
        };
        let mut balances = Vec::with_capacity(accounts.len());
        balances.extend(accounts.iter().flatten().map(create_balance));
        Self { block: block.0, balances, missing: list_missing_ids(ids, accounts) }
    }
}

fn list_missing_ids(ids: &[AccountId], accounts: &[Option<Account>]) -> Vec<Decimal<u64>> {
    let missing = ids.iter().zip(accounts).filter(|(_, account)| account.is_none());
    missing.map(|(id, _)| Decimal(id.0)).collect()
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AssetResponse {
    #[schema(format = Int64)]
    pub id: u32,
    pub code: String,
    /// The number of decimal places of a minor unit.
    pub scale: u8,
}

impl From<&Asset> for AssetResponse {
    fn from(asset: &Asset) -> Self {
        Self { id: asset.id.0, code: asset.code.clone(), scale: asset.scale }
    }
}
