//! Response frames, handled by a client core that has a call of every kind in flight.

#![no_main]

use std::time::Duration;

use mergeledger_client::core::{ClientCore, ClientOutput};
use mergeledger_client::{ClientOptions, Consistency};
use mergeledger_fuzz::cluster::{BLOCK_INTERVAL, Cluster, create_genesis};
use mergeledger_fuzz::{define_target, samples::*};
use mergeledger_protocol::{decode_prefix, encode};
use mergeledger_types::{AccountId, MonotonicTime, NodeId, PaymentId, Role};

define_target!(create_seeds, run_input);

const POLL_INTERVAL: Duration = Duration::from_millis(100);

fn poll_client(client: &mut ClientCore, now: &mut MonotonicTime) -> Vec<ClientOutput> {
    let mut outputs = Vec::new();
    for _ in 0..2 {
        *now = *now + POLL_INTERVAL;
        client.poll(*now, &mut outputs);
    }
    outputs
}

fn start_calls(now: MonotonicTime) -> ClientCore {
    let options = ClientOptions::default();
    let mut client = ClientCore::new(create_genesis(1).into(), Role::Admin, options, 0);
    let account_ids = [0, 1, 2, 9].map(AccountId);
    client.submit(now, &create_operations(20).into_iter().collect());
    client.read_accounts(now, &account_ids, Consistency::Current);
    client.read_accounts_independently(now, &account_ids, Consistency::Session);
    client.find_payments(now, &[0, 1, 2, 99].map(PaymentId), Consistency::Session);
    for request in create_requests() {
        client.send_request(now, request);
    }
    client
}

/// Returns the responses of a real node, each alone and all in sequence.
fn create_seeds() -> Vec<Vec<u8>> {
    let (mut cluster, mut now) = (Cluster::start_nodes(1), MonotonicTime::default());
    let (mut client, mut seeds) = (start_calls(now), Vec::new());
    for _ in 0..4 {
        for output in poll_client(&mut client, &mut now) {
            if let ClientOutput::Send { frame, .. } = output {
                cluster.send_request_frame(Role::Admin, frame);
            }
        }
        cluster.run_for(BLOCK_INTERVAL * 2).unwrap();
        for frame in cluster.response_frames.drain(..) {
            seeds.push(encode(&frame));
            client.handle_frame(now, NodeId(1), frame);
        }
    }
    seeds.push(seeds.concat());
    seeds
}

fn run_input(mut input: &[u8]) {
    let mut now = MonotonicTime::default();
    let mut client = start_calls(now);
    poll_client(&mut client, &mut now);
    while let Ok(frame) = decode_prefix(&mut input) {
        client.handle_frame(now, NodeId(1), frame);
        poll_client(&mut client, &mut now);
    }
}
