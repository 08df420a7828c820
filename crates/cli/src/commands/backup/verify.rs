//! `mergeledger backup verify`.

use mergeledger_backup::{RestoreTarget, Verification, verify_backup};
use mergeledger_types::BlockNumber;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{create_progress_bar, print_result};

/// `reported_block` is the one that the running cluster has called restorable.
pub fn run_command(
    options: &GlobalOptions,
    target: &RestoreTarget,
    reported_block: Option<BlockNumber>,
) -> CommandResult {
    let bar = create_progress_bar("verifying", Some(1));
    let result = verify_backup(target, |count, total_count| {
        bar.set_length(total_count);
        bar.set_position(count);
    });
    bar.finish_and_clear();
    let mut verification = result?;
    verification.require_reported_block(reported_block.unwrap_or_default());
    let verification @ Verification {
        lineage,
        target_block,
        block,
        errors,
        tail_errors,
        declared_losses,
        ..
    } = &verification;
    let mut lines = [&errors[..], tail_errors].concat();
    let is_intact = lines.is_empty();
    lines.extend(declared_losses.iter().map(|loss| format!("{loss} are declared lost")));
    lines.push(match block.0 {
        _ if errors.is_empty() => format!("Lineage {lineage} is restorable through block {block}"),
        0 => format!("No block of lineage {lineage} is restorable"),
        _ => format!("Block {target_block} of lineage {lineage} is not restorable; a restore needs --to-block {block}"),
    });
    let mut value = json!(verification);
    (value["ok"], value["archive"]) = (json!(is_intact), json!(target.url));
    print_result(options, &value, lines.join("\n"))?;
    Ok(ExitStatus::from_success(is_intact))
}
