//! Keeps a client's configuration usable while it is idle, and when no node that it lists works.

use std::{sync::Arc, time::Duration};

use mergeledger_protocol::client::Request;
use mergeledger_transport::Endpoint;
use tokio::{sync::oneshot, time::sleep};

use crate::Profile;
use crate::connection::query_seeds;
use crate::core::ClientCore;
use crate::driver::Waiter;
use crate::driver_pool::DriverPool;

const IDLE_PING_INTERVAL: Duration = Duration::from_secs(3);
const MIN_SEED_QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// Each query costs a TLS handshake, at a time when the cluster may be overloaded.
const MAX_SEED_QUERY_INTERVAL: Duration = Duration::from_secs(8);

/// Runs until `drivers` is closed.
pub async fn refresh_config(drivers: Arc<DriverPool>, endpoint: Endpoint, profile: Profile) {
    tokio::select! {
        () = drivers.wait_until_closed() => {}
        () = send_idle_pings(&drivers) => {}
        () = requery_seeds(&drivers, &endpoint, profile) => {}
    }
}

/// The answer announces the node's configuration version, so the client learns of added nodes
/// before the last one that it knows is removed. Other frames do not replace a ping, because they can
/// all go to nodes that are unreachable or have a stale configuration, as probes do.
async fn send_idle_pings(drivers: &DriverPool) {
    let driver = drivers.get_first_driver();
    loop {
        sleep(IDLE_PING_INTERVAL).await;
        let (sender, receiver) = oneshot::channel();
        driver.start_call(Waiter::Reply(sender), None, |core, now| {
            core.send_request(now, Request::Ping)
        });
        _ = receiver.await;
        drivers.install_config(&driver.read_core(|core| Arc::clone(core.get_config())));
    }
}

async fn requery_seeds(drivers: &DriverPool, endpoint: &Endpoint, mut profile: Profile) {
    let driver = drivers.get_first_driver();
    let mut interval = MIN_SEED_QUERY_INTERVAL;
    loop {
        sleep(interval).await;
        if !driver.read_core(ClientCore::has_failed_route) {
            interval = MIN_SEED_QUERY_INTERVAL;
            continue;
        }
        profile.lineage = driver.read_core(ClientCore::get_lineage);
        if let Ok(answer) = query_seeds(endpoint, &profile, MAX_SEED_QUERY_INTERVAL).await {
            drivers.install_config(&answer.config);
        }
        interval = (interval * 2).min(MAX_SEED_QUERY_INTERVAL);
    }
}
