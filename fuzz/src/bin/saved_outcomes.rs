//! Files of saved outcomes, in JSON and in CSV.

#![no_main]

use std::io::Write;

use mergeledger_bulk::saved_outcomes::read_saved_outcomes;
use mergeledger_fuzz::define_target;

define_target!(create_seeds, run_input);

fn create_seeds() -> Vec<Vec<u8>> {
    const ID: &str = "01900000-0000-7000-8000-000000000001";
    let bodies = [
        r#""type":"transfer","legs":[{"from":"1","to":"2","amount":"3","asset":1}],"code":1,"reference":"2""#,
        r#""type":"mint","account":"2","to":"2","amount":"3","asset":1,"limits":{"floor":"-5"}"#,
        r#""type":"burn","from":"2","amount":"3","asset":1"#,
        r#""type":"create_account","account":"2","asset":1,"limits":{"ceiling":"5"}"#,
        r#""type":"update_account","account":"2","limits":{"debit_cap_per_block":null}"#,
    ];
    let format_json = |body| format!(r#"{{"id":"{ID}","block":1,"status":"committed",{body}}}"#);
    let csv_header = "block,id,kind,status,reason,account,from,to,amount,asset,code,reference";
    let csv_row = format!("1,{ID},transfer,refused,insufficient_funds,1,1,2,3,1,0,0");
    let seeds = bodies
        .map(format_json)
        .into_iter()
        .chain([format!("{csv_header}\n{csv_row}\n{csv_row}\n")]);
    let seeds = Vec::from_iter(seeds.map(String::into_bytes));
    seeds.iter().for_each(|seed| run_input(seed).unwrap());
    seeds
}

fn run_input(input: &[u8]) -> Result<(), String> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(input).unwrap();
    read_saved_outcomes(file.path(), &[]).map(drop).map_err(|error| error.to_string())
}
