//! Results, accounts and stored operations as callers read them in JSON.

mod account;
mod payment;
mod result;

pub use account::{AccountListResponse, AccountResponse, AssetResponse};
pub use payment::{LegResponse, PaymentResponse};
pub use result::{ResultResponse, Status};
