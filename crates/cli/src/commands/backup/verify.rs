//! `mergeledger backup verify`.

use mergeledger_archive::Archive;
use mergeledger_backup::{RestoreTarget, Verification, verify_backup};
use mergeledger_client::NodeStatus;
use mergeledger_storage::Heads;
use serde_json::json;

use crate::archive_health::find_restorable_block;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{create_progress_bar, print_result};

/// `statuses` is empty unless `target` is the newest block of the cluster that has reported them.
pub fn run_command(
    options: &GlobalOptions,
    target: &RestoreTarget,
    statuses: &[NodeStatus],
) -> CommandResult {
    let bar = create_progress_bar("verifying", Some(1));
    let result = verify_backup(target, |count, total_count| {
        bar.set_length(total_count);
        bar.set_position(count);
    });
    bar.finish_and_clear();
    let mut verification = result?;
    let lineage = verification.lineage;
    // The leader's audit lowers its block to that of an outdated copy, but the head number never falls.
    if let Some(number) = statuses.iter().filter_map(|it| it.backup.as_ref()?.head_number).max() {
        let result =
            Heads { archive: &Archive::open(&target.url)?, lineage }.check_progress(number);
        verification.tail_errors.extend(result.err().map(|error| error.to_string()));
    }
    let reported_block = find_restorable_block(statuses.iter()).unwrap_or_default();
    verification.require_reported_block(lineage, reported_block);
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
