//! The binary serde forms of [`Limits`] and [`LimitsPatch`], which logs, effects and history store.
//!
//! A value without period limits has its bytes of disk format 2: the last field of that format is
//! now an enum, whose first variants encode as that field did. Text formats use the derived forms.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Limits, LimitsPatch, PeriodLimits, PeriodLimitsPatch, account::is_default};

#[derive(Serialize, Deserialize)]
enum LimitsSuffix {
    CreditsAllowed,
    CreditsFrozen,
    Extended { credits_frozen: bool, periods: PeriodLimits },
}

#[derive(Serialize, Deserialize)]
enum PatchSuffix {
    Empty,
    CreditsFrozen(bool),
    Extended { credits_frozen: Option<bool>, periods: PeriodLimitsPatch },
}

impl Serialize for Limits {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        if output.is_human_readable() {
            return Self::serialize(self, output);
        }
        let Self { floor, ceiling, debits_frozen, credits_frozen, periods, .. } = *self;
        let suffix = match credits_frozen {
            _ if !is_default(&periods) => LimitsSuffix::Extended { credits_frozen, periods },
            false => LimitsSuffix::CreditsAllowed,
            true => LimitsSuffix::CreditsFrozen,
        };
        let caps = (self.debit_cap_per_block, self.credit_cap_per_block);
        (floor, ceiling, caps, debits_frozen, suffix).serialize(output)
    }
}

impl<'de> Deserialize<'de> for Limits {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            return Self::deserialize(input);
        }
        let (floor, ceiling, (debit_cap_per_block, credit_cap_per_block), debits_frozen, suffix) =
            Deserialize::deserialize(input)?;
        let (credits_frozen, periods) = match suffix {
            LimitsSuffix::CreditsAllowed => (false, PeriodLimits::default()),
            LimitsSuffix::CreditsFrozen => (true, PeriodLimits::default()),
            LimitsSuffix::Extended { credits_frozen, periods } => (credits_frozen, periods),
        };
        Ok(Self {
            floor,
            ceiling,
            debit_cap_per_block,
            credit_cap_per_block,
            debits_frozen,
            credits_frozen,
            periods,
        })
    }
}

impl Serialize for LimitsPatch {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        if output.is_human_readable() {
            return Self::serialize(self, output);
        }
        let Self { floor, ceiling, debits_frozen, credits_frozen, periods, .. } = *self;
        let suffix = match credits_frozen {
            _ if !is_default(&periods) => PatchSuffix::Extended { credits_frozen, periods },
            None => PatchSuffix::Empty,
            Some(is_frozen) => PatchSuffix::CreditsFrozen(is_frozen),
        };
        let caps = (self.debit_cap_per_block, self.credit_cap_per_block);
        (floor, ceiling, caps, debits_frozen, suffix).serialize(output)
    }
}

impl<'de> Deserialize<'de> for LimitsPatch {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            return Self::deserialize(input);
        }
        let (floor, ceiling, (debit_cap_per_block, credit_cap_per_block), debits_frozen, suffix) =
            Deserialize::deserialize(input)?;
        let (credits_frozen, periods) = match suffix {
            PatchSuffix::Empty => (None, PeriodLimitsPatch::default()),
            PatchSuffix::CreditsFrozen(is_frozen) => {
                (Some(is_frozen), PeriodLimitsPatch::default())
            }
            PatchSuffix::Extended { credits_frozen, periods } => (credits_frozen, periods),
        };
        Ok(Self {
            floor,
            ceiling,
            debit_cap_per_block,
            credit_cap_per_block,
            debits_frozen,
            credits_frozen,
            periods,
        })
    }
}
