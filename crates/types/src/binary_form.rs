//! The binary serde forms of [`Body`] and [`Outcome`], which logs, checkpoints and history store.
//!
//! A value that disk format 2 can express keeps its bytes, so replicas agree on a block's digest and
//! archive object whichever release encoded them. Text formats use the derived forms.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    AccountId, AccountOpening, AssetId, BlockNumber, Body, Legs, Limits, LimitsPatch, Memo,
    Outcome, Refusal, SupplyChange,
};

#[derive(Serialize, Deserialize)]
enum BinaryBody<'a> {
    Transfer(Cow<'a, Legs>, u16, u128),
    Mint(BinarySupplyChange),
    Burn(BinarySupplyChange),
    CreateAccount(AccountId, AssetId, Limits, u128),
    UpdateAccount(AccountId, LimitsPatch),
    Cancel,
    OpenAccount(AccountOpening),
    /// Any body that the variants of disk format 2 cannot express, in its derived form.
    #[serde(serialize_with = "Body::serialize", deserialize_with = "deserialize_derived")]
    Extended(Cow<'a, Body>),
}

#[derive(Serialize, Deserialize)]
struct BinarySupplyChange(AccountId, u64, AssetId, u16, u128);

fn deserialize_derived<'a, 'de, D: Deserializer<'de>>(input: D) -> Result<Cow<'a, Body>, D::Error> {
    Body::deserialize(input).map(Cow::Owned)
}

impl Serialize for Body {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        if output.is_human_readable() {
            return Self::serialize(self, output);
        }
        let convert_change = |it: &SupplyChange| {
            BinarySupplyChange(it.account, it.amount, it.asset, it.code, it.reference)
        };
        let binary = match self {
            Self::Transfer { legs, code, reference, memo } if memo.is_empty() => {
                BinaryBody::Transfer(Cow::Borrowed(legs), *code, *reference)
            }
            Self::Mint(mint) if mint.memo.is_empty() => BinaryBody::Mint(convert_change(mint)),
            Self::Burn(burn) if burn.memo.is_empty() => BinaryBody::Burn(convert_change(burn)),
            &Self::CreateAccount { account, asset, limits, reference } => {
                BinaryBody::CreateAccount(account, asset, limits, reference)
            }
            &Self::UpdateAccount { account, patch } => BinaryBody::UpdateAccount(account, patch),
            Self::Cancel => BinaryBody::Cancel,
            &Self::OpenAccount(account) => BinaryBody::OpenAccount(account),
            _ => BinaryBody::Extended(Cow::Borrowed(self)),
        };
        binary.serialize(output)
    }
}

impl<'de> Deserialize<'de> for Body {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            return Self::deserialize(input);
        }
        let convert_change = |BinarySupplyChange(account, amount, asset, code, reference)| {
            SupplyChange { code, reference, ..SupplyChange::new(account, amount, asset) }
        };
        Ok(match BinaryBody::deserialize(input)? {
            BinaryBody::Transfer(legs, code, reference) => {
                Self::Transfer { legs: legs.into_owned(), code, reference, memo: Memo::default() }
            }
            BinaryBody::Mint(mint) => Self::Mint(convert_change(mint)),
            BinaryBody::Burn(burn) => Self::Burn(convert_change(burn)),
            BinaryBody::CreateAccount(account, asset, limits, reference) => {
                Self::CreateAccount { account, asset, limits, reference }
            }
            BinaryBody::UpdateAccount(account, patch) => Self::UpdateAccount { account, patch },
            BinaryBody::Cancel => Self::Cancel,
            BinaryBody::OpenAccount(account) => Self::OpenAccount(account),
            BinaryBody::Extended(body) => body.into_owned(),
        })
    }
}

#[derive(Serialize, Deserialize)]
enum BinaryOutcome {
    Committed(BlockNumber),
    Refused(BlockNumber, Refusal),
    CommittedAmount(BlockNumber, u64),
}

impl Serialize for Outcome {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        if output.is_human_readable() {
            return Self::serialize(self, output);
        }
        let binary = match *self {
            Self::Committed { block, amount: None } => BinaryOutcome::Committed(block),
            Self::Committed { block, amount: Some(amount) } => {
                BinaryOutcome::CommittedAmount(block, amount)
            }
            Self::Refused { block, refusal } => BinaryOutcome::Refused(block, refusal),
        };
        binary.serialize(output)
    }
}

impl<'de> Deserialize<'de> for Outcome {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            return Self::deserialize(input);
        }
        Ok(match BinaryOutcome::deserialize(input)? {
            BinaryOutcome::Committed(block) => Self::Committed { block, amount: None },
            BinaryOutcome::CommittedAmount(block, amount) => {
                Self::Committed { block, amount: Some(amount) }
            }
            BinaryOutcome::Refused(block, refusal) => Self::Refused { block, refusal },
        })
    }
}
