//! The independent permissions of a credential. A [`Role`] is a fixed set of them.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AccountOpening, Body, BodyView, Limits, PaymentId, Role, SettlementAction};

/// The values are stored bit indices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Read = 0,
    Transfer = 1,
    Hold = 2,
    Capture = 3,
    Void = 4,
    Refund = 5,
    Cancel = 6,
    CreateAccount = 7,
    /// Also any negative floor, which lets an account spend funds that it lacks.
    Mint = 8,
    Burn = 9,
    /// Limits other than the defaults, in the creation of an account.
    SetLimits = 10,
    UpdateAccount = 11,
    /// No daily or monthly limit binds a sweep.
    Sweep = 12,
    /// Assets, credentials, nodes and backups.
    Admin = 13,
}

impl Action {
    /// In ascending order of their lowest role.
    pub const ALL: [Self; 14] = {
        use Action::*;
        [
            Read,
            Transfer,
            Hold,
            Capture,
            Void,
            Refund,
            Cancel,
            CreateAccount,
            Mint,
            Burn,
            SetLimits,
            UpdateAccount,
            Sweep,
            Admin,
        ]
    };

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Transfer => "transfer",
            Self::Hold => "hold",
            Self::Capture => "capture",
            Self::Void => "void",
            Self::Refund => "refund",
            Self::Cancel => "cancel",
            Self::CreateAccount => "create_account",
            Self::Mint => "mint",
            Self::Burn => "burn",
            Self::SetLimits => "set_limits",
            Self::UpdateAccount => "update_account",
            Self::Sweep => "sweep",
            Self::Admin => "admin",
        }
    }

    pub fn get_lowest_role(self) -> Role {
        let role = Role::ALL.into_iter().find(|&role| Actions::from(role).contains(self));
        role.expect("the role admin has every action")
    }
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Actions(u32);

impl Actions {
    #[inline]
    pub fn contains(self, action: Action) -> bool {
        self.add_action(action) == self
    }

    #[inline]
    pub fn add_action(self, action: Action) -> Self {
        Self(self.0 | 1 << action as u32)
    }

    pub fn add_actions(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersect_with(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn iter_actions(self) -> impl DoubleEndedIterator<Item = Action> {
        Action::ALL.into_iter().filter(move |&action| self.contains(action))
    }

    /// Returns the action of `required` that these lack and that needs the highest role.
    #[inline]
    pub fn find_missing_action(self, required: Self) -> Option<Action> {
        let missing_bits = required.0 & !self.0;
        missing_bits.checked_ilog2().map(|index| Action::ALL[index as usize])
    }

    /// Returns the role that has exactly these actions.
    pub fn find_role(self) -> Option<Role> {
        Role::ALL.into_iter().find(|&role| self == role.into())
    }
}

impl From<Action> for Actions {
    #[inline]
    fn from(action: Action) -> Self {
        Self::default().add_action(action)
    }
}

impl From<Role> for Actions {
    fn from(role: Role) -> Self {
        let last_action = match role {
            Role::Read => Action::Read,
            Role::Pay => Action::CreateAccount,
            Role::Mint => Action::Burn,
            Role::Admin => Action::Admin,
        };
        Self((2 << last_action as u32) - 1)
    }
}

impl fmt::Display for Actions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&Vec::from_iter(self.iter_actions().map(Action::as_str)).join(","))
    }
}

impl FromStr for Actions {
    type Err = String;

    /// Parses names that are separated by commas.
    fn from_str(text: &str) -> Result<Self, String> {
        text.split(',').try_fold(Self::default(), |actions, name| {
            let action = Action::ALL.into_iter().find(|action| action.as_str() == name.trim());
            action.map(|action| actions.add_action(action)).ok_or_else(|| {
                format!("action is {name:?}, expected any of {}", Self::from(Role::Admin))
            })
        })
    }
}

impl BodyView<'_> {
    #[inline]
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn get_required_actions(self, id: PaymentId) -> Actions {
        let add_if = |actions: Actions, is_required: bool, action| match is_required {
            true => actions.add_action(action),
            false => actions,
        };
        let actions = match self {
            Self::Plain(_) | Self::Transfer { .. } => Action::Transfer.into(),
            Self::Other(body) => match body {
                Body::Transfer { .. } => Action::Transfer.into(),
                Body::Cancel => Action::Cancel.into(),
                Body::Hold(_) => Action::Hold.into(),
                Body::Settlement(settlement) => match settlement.action {
                    SettlementAction::Capture { ref extra_legs, .. } => {
                        add_if(Action::Capture.into(), !extra_legs.is_empty(), Action::Transfer)
                    }
                    SettlementAction::Void | SettlementAction::Expire => Action::Void.into(),
                    SettlementAction::Refund(_) => Action::Refund.into(),
                },
                Body::Mint(_) => Action::Mint.into(),
                Body::Burn(_) => Action::Burn.into(),
                Body::Sweep(_) => Action::Sweep.into(),
                Body::CreateAccount { limits, .. } => {
                    let has_limits = *limits != Limits::default();
                    let actions =
                        add_if(Action::CreateAccount.into(), has_limits, Action::SetLimits);
                    add_if(actions, limits.floor < 0, Action::Mint)
                }
                Body::OpenAccount(AccountOpening { balance, limits, .. }) => {
                    let actions =
                        Actions::from(Action::CreateAccount).add_action(Action::SetLimits);
                    let actions = add_if(actions, *balance > 0 || limits.floor < 0, Action::Mint);
                    add_if(actions, *balance < 0, Action::Burn)
                }
                Body::UpdateAccount { patch, .. } => {
                    let has_overdraft = patch.floor.is_some_and(|floor| floor < 0);
                    add_if(Action::UpdateAccount.into(), has_overdraft, Action::Mint)
                }
            },
        };
        // These IDs are predictable, and whoever uses one first decides its outcome forever.
        add_if(actions, id.is_reserved_for_import(), Action::Admin)
    }
}
