//! Identifies the machine of a node, whichever host name the configuration has for it.

use std::fs;

use crate::NodeFile;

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
