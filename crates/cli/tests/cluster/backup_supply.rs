//! Backups of a ledger that a restore of release 0.3.0 has left with a wrong supply.

use std::fs;

use mergeledger_archive::Archive;
use mergeledger_backup::{HeadWatch, SupplyPlan};
use mergeledger_protocol::backup::RestoreRequest;
use mergeledger_types::{AssetId, NodeId};

use crate::backup::{
    SMALL_CLUSTER, create_backup, create_restore_request, execute_restore_request,
    find_lineage_option, find_loss_option, get_archive_path, read_files, restore_cluster,
};
use crate::fencing::read_cluster_id;
use crate::harness::{BackgroundProcess, TestCluster, get_stderr, wait_until};

const OPTIONS: &str = "--nodes 1 --shards 2 --block-interval 20ms --local-history-mib 1024";

/// Returns a ledger that inherits the history of `origin`, and has minted 7 too many.
fn create_ledger_with_wrong_supply(origin: &TestCluster) -> (TestCluster, BackgroundProcess) {
    origin.import_accounts((1..=20).map(|id| (id, 100)));
    create_backup(origin);
    origin.run_json("local stop --directory .");
    let (archive, cluster) = (get_archive_path(origin), TestCluster::create_directory());
    // The failed restore leaves the files of a cluster without a ledger.
    let arguments = format!("{OPTIONS} --archive {archive} --restore-from {archive}");
    let mut files = read_files(&archive).into_iter();
    let (path, bytes) = files.rfind(|(path, _)| path.iter().any(|name| name == "history")).unwrap();
    fs::write(&path, "corrupt").unwrap();
    let start = format!("local start --directory . {arguments}");
    cluster.run_text(&format!("{start} {}", find_loss_option(&cluster, &start)), 1);
    fs::write(&path, bytes).unwrap();
    let process = BackgroundProcess::spawn(&mut cluster.create_command("start node-1.toml"));
    wait_until("the node runs", || cluster.get_node_statuses().len() == 1);
    let supply = SupplyPlan { uses_history: false, corrections: [(AssetId(1), 7)].into() };
    let request = create_restore_request(&archive, None, true, supply);
    execute_restore_request(&cluster, NodeId(1), request.clone()).unwrap();
    let watch = HeadWatch::start(Archive::open(&archive.parse().unwrap()).unwrap()).unwrap();
    watch.write_seals(request.origin, read_cluster_id(&cluster)).unwrap();
    let request = RestoreRequest { permits_founding: true, ..request };
    execute_restore_request(&cluster, NodeId(1), request).unwrap();
    wait_until("the ledger is founded", || {
        cluster.get_node_statuses().iter().any(|status| status.sequencer.lineage.is_some())
    });
    assert!(cluster.run_text("bootstrap", 1).contains("which is now recorded"));
    cluster.run_json("pay --from 1 --to 2 --amount 5 --asset 1");
    assert!(cluster.run_text("audit", 1).contains("2007 was minted"));
    (cluster, process)
}

#[test]
fn restore_computes_a_wrong_supply_from_history() {
    let origin = TestCluster::start(&format!("{OPTIONS} --archive archive"));
    let (cluster, _process) = create_ledger_with_wrong_supply(&origin);
    create_backup(&cluster);
    cluster.run_json("backup verify");
    let (restored, _) = restore_cluster(&get_archive_path(&origin), SMALL_CLUSTER);
    assert_eq!(restored.export_balances(), cluster.export_balances());
    assert_eq!(restored.run_json("audit")["assets"][0]["minted"], "2000");
}

#[test]
fn wrong_supply_is_not_restorable_after_a_declared_loss() {
    let origin = TestCluster::start(&format!("{OPTIONS} --archive archive"));
    let (cluster, process) = create_ledger_with_wrong_supply(&origin);
    create_backup(&cluster);
    let (archive, balances) = (get_archive_path(&origin), cluster.export_balances());
    fs::rename(&archive, origin.get_directory().join("lost")).unwrap();
    wait_until("the audit reports the supply", || {
        let output = cluster.run_command("backup recreate --declare-lost --timeout 5s");
        assert!(!output.status.success(), "the backup is called restorable");
        get_stderr(&output).contains("is not restorable")
            && cluster.get_health().to_string().contains("differ from its supply by -7")
    });
    assert!(cluster.get_health()["restorable_block"].is_null());
    drop(process);

    let arguments = format!("{OPTIONS} --archive {archive}");
    let start = format!("local start --directory . {arguments} --restore-from {archive}");
    let start = format!("{start} {}", find_lineage_option(&archive));
    let start = format!("{start} {}", find_loss_option(&TestCluster::create_directory(), &start));
    assert!(TestCluster::create_directory().run_text(&start, 1).contains("--accept-wrong-supply"));
    let (restored, _) = restore_cluster(&archive, &format!("{arguments} --accept-wrong-supply"));
    assert_eq!(restored.export_balances(), balances);
    restored.run_json("audit");
    create_backup(&restored);
}
