//! Writes frequent responses without `serde_json`, which scans each field name for escapes. The names
//! are most of an account's 600 bytes.

use mergeledger_types::{HoldStatus, Lineage};
use serde::Serialize;
use smallvec::SmallVec;

use super::{
    AccountListResponse, AccountResponse, BalanceListResponse, CurrentBalanceResponse, LegResponse,
    PaymentLookupResponse, PaymentResponse, ResultResponse, Status,
};
use crate::request::{AccountPatch, count_plain_bytes};
use crate::{Decimal, OperationType};

/// Exceeds an account with daily limits.
const RESERVED_ACCOUNT_BYTES: usize = 768;
const RESERVED_BALANCE_BYTES: usize = 128;
/// Exceeds a capture with a fee.
const RESERVED_PAYMENT_BYTES: usize = 512;

pub trait JsonValue {
    /// Appends the same bytes as `serde_json::to_writer`.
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

implement_integers!(u16, u32, u64, u128, i32, i64);

impl JsonValue for bool {
    fn append_json(&self, json: &mut Vec<u8>) {
        json.extend_from_slice(if *self { b"true" } else { b"false" });
    }
}

#[cold]
fn append_with_serde(value: &(impl Serialize + ?Sized), json: &mut Vec<u8>) {
    serde_json::to_writer(json, value).expect("a response has string keys");
}

impl JsonValue for str {
    fn append_json(&self, json: &mut Vec<u8>) {
        if count_plain_bytes(self.as_bytes()) < self.len() {
            return append_with_serde(self, json);
        }
        json.push(b'"');
        json.extend_from_slice(self.as_bytes());
        json.push(b'"');
    }
}

macro_rules! implement_values {
    ($($name:ty: $append:expr;)*) => {$(
        impl JsonValue for $name {
            #[inline]
            fn append_json(&self, json: &mut Vec<u8>) {
                let append: fn(&Self, &mut Vec<u8>) = $append;
                append(self, json);
            }
        }
    )*};
}

implement_values! {
    String: |text, json| str::append_json(text, json);
    &'static str: |text, json| str::append_json(text, json);
    Status: |status, json| status.as_str().append_json(json);
    OperationType: |value, json| value.as_str().append_json(json);
    HoldStatus: append_with_serde;
    Lineage: append_with_serde;
    Box<AccountPatch>: append_with_serde;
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

impl<T: JsonValue> JsonValue for [T] {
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

/// A field that is omitted while it has its default value.
trait OptionalField {
    fn is_present(&self) -> bool;
}

impl<T> OptionalField for Option<T> {
    fn is_present(&self) -> bool {
        self.is_some()
    }
}

impl OptionalField for bool {
    fn is_present(&self) -> bool {
        *self
    }
}

impl OptionalField for Vec<String> {
    fn is_present(&self) -> bool {
        !self.is_empty()
    }
}

impl OptionalField for SmallVec<[LegResponse; 1]> {
    fn is_present(&self) -> bool {
        !self.is_empty()
    }
}

/// `field?` is an [`OptionalField`], `field("name")` is renamed, and `field!` is never written.
/// Fails to compile unless it names every field.
macro_rules! implement_object {
    ($name:ident: $($fields:tt)*) => {
        impl JsonValue for $name {
            fn append_json(&self, json: &mut Vec<u8>) {
                // Each field starts with a comma, and the first one becomes the brace.
                let start = json.len();
                implement_object!(@fields self json [] $($fields)*);
                json[start] = b'{';
                json.push(b'}');
            }
        }
    };
    (@fields $value:ident $json:ident [$($done:ident)*]) => {
        let Self { $($done: _),* } = $value;
    };
    (@fields $value:ident $json:ident [$($done:ident)*] $field:ident ! $($rest:tt)*) => {
        implement_object!(@fields $value $json [$($done)* $field] $($rest)*);
    };
    (@fields $value:ident $json:ident $done:tt $field:ident ? $($rest:tt)*) => {
        if $value.$field.is_present() {
            $json.extend_from_slice(concat!(",\"", stringify!($field), "\":").as_bytes());
            $value.$field.append_json($json);
        }
        implement_object!(@fields $value $json $done $field ! $($rest)*);
    };
    (@fields $value:ident $json:ident $done:tt $field:ident ($name:expr) $($rest:tt)*) => {
        $json.extend_from_slice(concat!(",\"", $name, "\":").as_bytes());
        $value.$field.append_json($json);
        implement_object!(@fields $value $json $done $field ! $($rest)*);
    };
    (@fields $value:ident $json:ident $done:tt $field:ident $($rest:tt)*) => {
        implement_object!(@fields $value $json $done $field (stringify!($field)) $($rest)*);
    };
}

implement_object!(ResultResponse:
    id key? status settlement_id? block? amount? replayed? reason? account? field? message?
);
implement_object!(PaymentLookupResponse: payments missing unanswered?);
implement_object!(LegResponse: leg? from to amount asset);
implement_object!(PaymentResponse:
    id uuid? operation_type("type") status block reason? account? legs? from? to? amount? asset?
    keep? max_amount? limits? code? reference? memo? timestamp? expires_in_seconds? expires_at?
    remainder? state? settlement_type? key? released_amount? settled_payment_id? actor? actor_id!
    lineage?
);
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

impl PaymentLookupResponse {
    /// Returns the same bytes as `serde_json::to_vec`.
    pub fn encode_json(&self) -> Vec<u8> {
        encode_value(self, (self.payments.len() + 1) * RESERVED_PAYMENT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{
        Account, AccountId, ActorId, AssetId, BlockNumber, Limits, PeriodLimits,
    };
    use proptest::prelude::*;

    use super::*;

    fn check_encoding(value: &(impl JsonValue + Serialize)) {
        let actual = String::from_utf8(encode_value(value, 0)).unwrap();
        assert_eq!(actual, serde_json::to_string(value).unwrap());
    }

    /// Bit `index` of `mask` says whether the `index`-th optional field is present.
    macro_rules! create_object {
        ($mask:ident, $name:ident { $($field:ident: $value:expr),* ; $($option:ident: $some:expr),* }) => {{
            let mut bits = (0..).map(|index| $mask >> index & 1 == 1);
            $name {
                $($field: $value,)*
                $($option: if bits.next().unwrap() { $some.into() } else { Default::default() },)*
            }
        }};
    }

    proptest! {
        #[test]
        fn results_and_payments_agree_with_serde_json(mask: u32, text in "(?s)[a-z]{0,20}.{0,3}") {
            let (create_text, number) = (|suffix| format!("{text}{suffix}"), Decimal);
            check_encoding(&create_object!(mask, ResultResponse {
                status: Status::Refused;
                id: create_text(1), key: create_text(2), settlement_id: create_text(3), block: 4,
                amount: number(5), replayed: true, reason: "reason", account: number(6),
                field: create_text(7), message: create_text(8)
            }));
            let leg = create_object!(mask, LegResponse {
                from: number(1), to: number(2), amount: number(3), asset: 4; leg: 5
            });
            let payment = create_object!(mask, PaymentResponse {
                id: create_text(0), operation_type: OperationType::CreateAccount,
                status: Status::Committed, block: u64::MAX, actor_id: ActorId(1);
                uuid: create_text(1), reason: "reason", account: number(2), legs: vec![leg; 2],
                from: number(3), to: number(4), amount: number(5), asset: 6, keep: number(7),
                max_amount: number(8), limits: Box::new(AccountPatch::from(Limits::default())),
                code: 9, reference: Decimal(u128::MAX), memo: create_text(10),
                timestamp: create_text(11), expires_in_seconds: 12, expires_at: create_text(13),
                remainder: number(14), state: HoldStatus::Open, settlement_type: "capture",
                key: create_text(15), released_amount: number(16),
                settled_payment_id: create_text(17), actor: create_text(18), lineage: Lineage(19)
            });
            let (payments, missing) = (vec![payment; 2], vec![create_text(0)]);
            let unanswered = vec![create_text(1)];
            check_encoding(&PaymentLookupResponse { payments, missing, unanswered });
            check_encoding(&PaymentLookupResponse::default());
        }
    }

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
