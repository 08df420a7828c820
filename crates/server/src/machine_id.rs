//! Identifies the machine of a node, whichever host name the configuration has for it.

use std::fs;

use mergeledger_node::NodeError;
use mergeledger_storage::{Disk, StorageError};
use mergeledger_transport::{Endpoint, Purpose};
use tokio::{task::JoinSet, time::timeout};

use crate::upgrade::{STATUS_TIMEOUT, read_status};
use crate::{NodeFile, ServerError};

/// The first file that a node writes.
const IDENTITY_FILE_NAME: &str = "identity";

/// Returns a text that is equal for the nodes of one running Linux kernel and network namespace.
/// The host name distinguishes virtual machines that resumed from one memory snapshot.
///
/// Returns `None` if `/proc` lacks these values, and for a node that listens on a loopback address,
/// whose cluster runs on one machine in any case.
pub(crate) fn read_machine_id(file: &NodeFile) -> Option<String> {
    if file.listen_address.ip().is_loopback() {
        return None;
    }
    let host_name = fs::read_to_string("/proc/sys/kernel/hostname").ok()?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let network_namespace = fs::read_link("/proc/self/ns/net").ok()?;
    Some(format!("{}/{}/{}", host_name.trim(), boot_id.trim(), network_namespace.display()))
}

/// Keeps an added node with an empty directory off the machine of a running node of another row.
/// `bootstrap` checks the first nodes, and a node that has data must start in any case.
pub(crate) async fn check_added_node(
    file: &NodeFile,
    machine_id: Option<&str>,
    disk: &dyn Disk,
    endpoint: &Endpoint,
) -> Result<(), ServerError> {
    let own_record = file.genesis.find_node(file.id).filter(|_| file.genesis.version > 0);
    let Some((own_record, machine_id)) = own_record.zip(machine_id) else { return Ok(()) };
    let names = disk.list_files(IDENTITY_FILE_NAME).map_err(StorageError::from);
    if names.map_err(NodeError::from)?.iter().any(|name| name == IDENTITY_FILE_NAME) {
        return Ok(());
    }
    let mut requests = JoinSet::new();
    for record in file.genesis.nodes.iter().filter(|record| record.row != own_record.row) {
        let (endpoint, record) = (endpoint.clone(), record.clone());
        requests.spawn(timeout(STATUS_TIMEOUT, async move {
            let connection = endpoint.connect(&record.address, Purpose::Client).await.ok()?;
            Some((record, read_status(connection).await?))
        }));
    }
    while let Some(result) = requests.join_next().await {
        if let Ok(Some((record, status))) = result.expect("a request does not panic")
            && status.node == record.id
            && status.machine_id.as_deref() == Some(machine_id)
        {
            return Err(ServerError::SharedMachine { node: record.id, row: record.row });
        }
    }
    Ok(())
}
