//! Writes lists of accounts without `serde_json`, which scans each field name for escapes. The names
//! are most of an account's 600 bytes.

use super::{AccountListResponse, AccountResponse, BalanceListResponse, CurrentBalanceResponse};
use crate::Decimal;

/// Exceeds an account with daily limits.
const RESERVED_ACCOUNT_BYTES: usize = 768;
const RESERVED_BALANCE_BYTES: usize = 128;

trait JsonValue {
    fn append_json(&self, json: &mut Vec<u8>);
}

macro_rules! implement_integers {
    ($($integer:ty),*) => {$(
        impl JsonValue for $integer {
            #[inline]
            fn append_json(&self, json: &mut Vec<u8>) {
                json.extend_from_slice(itoa::Buffer::new().format(*self).as_bytes());
            }
        }
    )*};
}

implement_integers!(u32, u64, u128, i32, i64);

impl JsonValue for bool {
    fn append_json(&self, json: &mut Vec<u8>) {
        json.extend_from_slice(if *self { b"true" } else { b"false" });
    }
}

impl<T: JsonValue> JsonValue for Decimal<T> {
    #[inline]
    fn append_json(&self, json: &mut Vec<u8>) {
        json.push(b'"');
        self.0.append_json(json);
        json.push(b'"');
    }
}

impl<T: JsonValue> JsonValue for Option<T> {
    #[inline]
    fn append_json(&self, json: &mut Vec<u8>) {
        match self {
            Some(value) => value.append_json(json),
            None => json.extend_from_slice(b"null"),
        }
    }
}

impl<T: JsonValue> JsonValue for Vec<T> {
    fn append_json(&self, json: &mut Vec<u8>) {
        json.push(b'[');
        for (index, value) in self.iter().enumerate() {
            if index > 0 {
                json.push(b',');
            }
            value.append_json(json);
        }
        json.push(b']');
    }
}

/// Fails to compile unless it names every field.
macro_rules! implement_object {
    ($name:ident: $first_field:ident $($field:ident)*) => {
        impl JsonValue for $name {
            fn append_json(&self, json: &mut Vec<u8>) {
                let Self { $first_field, $($field),* } = self;
                json.extend_from_slice(concat!("{\"", stringify!($first_field), "\":").as_bytes());
                $first_field.append_json(json);
                $(
                    json.extend_from_slice(concat!(",\"", stringify!($field), "\":").as_bytes());
                    $field.append_json(json);
                )*
                json.push(b'}');
            }
        }
    };
}

implement_object!(BalanceListResponse: block balances missing);
implement_object!(CurrentBalanceResponse: id asset balance held available);
implement_object!(AccountListResponse: block accounts missing);
implement_object!(AccountResponse:
    id asset balance block floor ceiling debit_cap_per_block credit_cap_per_block debits_frozen
    credits_frozen reference debit_cap_per_day credit_cap_per_day debit_cap_per_month
    credit_cap_per_month utc_offset_seconds debited_this_day credited_this_day debited_this_month
    credited_this_month debit_count_per_day credit_count_per_day debit_count_this_day
    credit_count_this_day held available
);

fn encode_value(value: &impl JsonValue, reserved_bytes: usize) -> Vec<u8> {
    let mut json = Vec::with_capacity(reserved_bytes);
    value.append_json(&mut json);
    json
}

impl AccountResponse {
    /// Returns the same bytes as `serde_json::to_vec`.
    pub fn encode_json(&self) -> Vec<u8> {
        encode_value(self, RESERVED_ACCOUNT_BYTES)
    }
}

impl AccountListResponse {
    /// Returns the same bytes as `serde_json::to_vec`.
    pub fn encode_json(&self) -> Vec<u8> {
        encode_value(self, (self.accounts.len() + 1) * RESERVED_ACCOUNT_BYTES)
    }
}

impl BalanceListResponse {
    /// Returns the same bytes as `serde_json::to_vec`.
    pub fn encode_json(&self) -> Vec<u8> {
        encode_value(self, (self.balances.len() + 1) * RESERVED_BALANCE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{Account, AccountId, AssetId, BlockNumber, Limits, PeriodLimits};

    use super::*;

    #[test]
    fn agrees_with_serde_json() {
        let plain = Account {
            id: AccountId(u64::MAX),
            asset: AssetId(3),
            balance: -5,
            held: 2,
            limits: Limits::default(),
            reference: u128::MAX,
            period_usage: Default::default(),
        };
        let periods = PeriodLimits {
            debit_cap_per_day: Some(9),
            credit_count_per_day: Some(4),
            utc_offset_seconds: -3600,
            ..PeriodLimits::default()
        };
        let limits = Limits { floor: -7, debits_frozen: true, periods, ..Limits::default() };
        let accounts = [None, Some(plain), Some(Account { limits, ..plain }), None];
        for length in 0..=accounts.len() {
            let ids = [1, 2, 3, 4].map(AccountId);
            let list =
                AccountListResponse::new(&ids[..length], &accounts[..length], BlockNumber(8));
            assert_eq!(list.encode_json(), serde_json::to_vec(&list).unwrap());
            let balances =
                BalanceListResponse::new(&ids[..length], &accounts[..length], BlockNumber(8));
            assert_eq!(balances.encode_json(), serde_json::to_vec(&balances).unwrap());
            let [list, balances] = [list.encode_json(), balances.encode_json()]
                .map(|json| serde_json::from_slice::<serde_json::Value>(&json).unwrap());
            assert_eq!(list["missing"], balances["missing"]);
            for (index, balance) in balances["balances"].as_array().unwrap().iter().enumerate() {
                for (name, value) in balance.as_object().unwrap() {
                    assert_eq!(list["accounts"][index][name], *value);
                }
            }
        }
    }
}
