//! `mergeledger pay`, `mint`, `burn`, `sweep` and `hold`.

use mergeledger_client::Client;
use mergeledger_schema::request::parse_expiry;
use mergeledger_schema::{parse_account_id, parse_amount, parse_integer};
use mergeledger_types::{AccountId, Body, Expiry, Hold, Leg, SupplyChange, Sweep};

use crate::assets::resolve_asset;
use crate::exit::CommandResult;
use crate::options::GlobalOptions;
use crate::submission::{IdArgument, submit_operation};

#[derive(clap::Args)]
pub struct PayArguments {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    to: AccountId,
    #[command(flatten)]
    payment: PaymentArguments,
    /// A further leg, such as a fee; all legs apply, or none does
    #[arg(long = "leg", value_name = "FROM:TO:AMOUNT[:ASSET]", value_parser = parse_leg)]
    legs: Vec<LegArgument>,
}

#[derive(clap::Args)]
pub struct MintArguments {
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    to: AccountId,
    #[command(flatten)]
    payment: PaymentArguments,
}

#[derive(clap::Args)]
pub struct BurnArguments {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    from: AccountId,
    #[command(flatten)]
    payment: PaymentArguments,
}

#[derive(clap::Args)]
pub struct SweepArguments {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    to: AccountId,
    /// The available balance to leave, in minor units
    #[arg(long, value_name = "AMOUNT", default_value = "0", allow_negative_numbers = true)]
    #[arg(value_parser = parse_integer::<u64>)]
    keep: u64,
    /// The most to move, in minor units
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
    #[arg(value_parser = parse_integer::<u64>)]
    max_amount: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("expiry").required(true))]
pub struct HoldArguments {
    /// The account whose funds to reserve
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    from: AccountId,
    /// The only account that a capture can pay [default: any]
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    to: Option<AccountId>,
    /// From the time of the hold's block; at most 30 days
    #[arg(long, value_name = "SECONDS", group = "expiry")]
    #[arg(value_parser = |text: &str| parse_integer(text).map(Expiry::AfterSeconds))]
    expires_in_seconds: Option<Expiry>,
    /// An RFC 3339 time, or a date in UTC; at most 30 days ahead
    #[arg(long, value_name = "TIME", group = "expiry")]
    #[arg(value_parser = |text: &str| parse_expiry(None, Some(text)).map_err(|error| error.message))]
    expires_at: Option<Expiry>,
    #[command(flatten)]
    payment: PaymentArguments,
}

#[derive(clap::Args)]
struct PaymentArguments {
    /// In minor units: 1250 for 12.50
    #[arg(long, allow_negative_numbers = true, value_parser = parse_amount)]
    amount: u64,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
struct CommonArguments {
    /// The asset's ID or code [default: the account's asset]
    #[arg(long)]
    asset: Option<String>,
    #[command(flatten)]
    id: IdArgument,
    /// Your own 16-bit number, stored with the payment
    #[arg(long, default_value = "0", value_parser = parse_integer::<u16>)]
    code: u16,
    /// Your own 128-bit number, stored with the payment
    #[arg(long, default_value = "0", value_parser = parse_integer::<u128>)]
    reference: u128,
    /// Your own text of up to 128 bytes, stored with the payment forever
    #[arg(long, default_value = "", hide_default_value = true)]
    memo: String,
}

#[derive(Clone)]
pub struct LegArgument {
    from: AccountId,
    to: AccountId,
    amount: u64,
    asset: Option<String>,
}

/// A leg without an asset has that of its debited account.
pub async fn resolve_legs(
    client: &Client,
    arguments: impl IntoIterator<Item = LegArgument>,
) -> anyhow::Result<Vec<Leg>> {
    let mut legs = Vec::new();
    for LegArgument { from, to, amount, asset } in arguments {
        let asset = resolve_asset(client, asset.as_deref(), from).await?;
        legs.push(Leg { from, to, amount, asset });
    }
    Ok(legs)
}

pub fn parse_leg(text: &str) -> Result<LegArgument, String> {
    let parts: Vec<&str> = text.splitn(4, ':').collect();
    let [from, to, amount, ref asset @ ..] = parts[..] else {
        return Err("expected FROM:TO:AMOUNT or FROM:TO:AMOUNT:ASSET".to_owned());
    };
    Ok(LegArgument {
        from: parse_account_id(from)?,
        to: parse_account_id(to)?,
        amount: parse_amount(amount)?,
        asset: asset.first().map(ToString::to_string),
    })
}

pub async fn run_pay(options: &GlobalOptions, arguments: PayArguments) -> CommandResult {
    let client = options.connect_client().await?;
    let PayArguments { from, to, payment, legs: further_legs } = arguments;
    let PaymentArguments { amount, common } = payment;
    let CommonArguments { asset, id, code, reference, memo } = common;
    let first_leg = LegArgument { from, to, amount, asset };
    let legs = resolve_legs(&client, [first_leg].into_iter().chain(further_legs)).await?;
    submit_operation(
        options,
        &client,
        id,
        Body::Transfer { legs: legs.into(), code, reference, memo: memo.into() },
    )
    .await
}

pub async fn run_mint(options: &GlobalOptions, arguments: MintArguments) -> CommandResult {
    change_supply(options, Body::Mint, arguments.to, arguments.payment).await
}

pub async fn run_burn(options: &GlobalOptions, arguments: BurnArguments) -> CommandResult {
    change_supply(options, Body::Burn, arguments.from, arguments.payment).await
}

pub async fn run_sweep(options: &GlobalOptions, arguments: SweepArguments) -> CommandResult {
    let client = options.connect_client().await?;
    let SweepArguments { from, to, keep, max_amount, common } = arguments;
    let CommonArguments { asset, id, code, reference, memo } = common;
    let asset = resolve_asset(&client, asset.as_deref(), from).await?;
    let sweep = Sweep { from, to, asset, keep, max_amount, code, reference, memo: memo.into() };
    submit_operation(options, &client, id, Body::Sweep(sweep)).await
}

pub async fn run_hold(options: &GlobalOptions, arguments: HoldArguments) -> CommandResult {
    let client = options.connect_client().await?;
    let HoldArguments { from, to, expires_in_seconds, expires_at, payment } = arguments;
    let PaymentArguments { amount, common } = payment;
    let CommonArguments { asset, id, code, reference, memo } = common;
    let asset = resolve_asset(&client, asset.as_deref(), from).await?;
    let expiry = expires_in_seconds.or(expires_at).expect("the group is required");
    let hold = Hold { from, to, amount, asset, expiry, code, reference, memo: memo.into() };
    submit_operation(options, &client, id, Body::Hold(hold)).await
}

async fn change_supply(
    options: &GlobalOptions,
    create_body: fn(SupplyChange) -> Body,
    account: AccountId,
    PaymentArguments { amount, common }: PaymentArguments,
) -> CommandResult {
    let CommonArguments { asset, id, code, reference, memo } = common;
    let client = options.connect_client().await?;
    let asset = resolve_asset(&client, asset.as_deref(), account).await?;
    let body =
        create_body(SupplyChange { account, amount, asset, code, reference, memo: memo.into() });
    submit_operation(options, &client, id, body).await
}
