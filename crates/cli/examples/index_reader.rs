//! Reads the balance of account 7 from the index once per line of stdin, with one long-lived client.
//! The line `current` selects the default `min_block`, and any other line block 0.
//! `tests/system/test_index.py` runs it.

use std::{error::Error, path::Path, time::Duration};

use mergeledger_client::index::{IndexClient, Period};
use mergeledger_client::{AccountId, BlockNumber, Client, ClientOptions, Profile};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let profile_path = std::env::args().nth(1).ok_or("usage: index_reader PROFILE")?;
    let profile = Profile::load(Path::new(&profile_path))?;
    let client = Client::connect(&profile, ClientOptions::default()).await?;
    let index = IndexClient::new(client, Duration::from_secs(1));
    for line in std::io::stdin().lines() {
        let min_block = (line? != "current").then_some(BlockNumber(0));
        match index.get_balance(AccountId(7), Period::default(), min_block).await {
            Ok(answer) => println!("{}", answer.balance),
            Err(error) => println!("error: {error}"),
        }
    }
    Ok(())
}
