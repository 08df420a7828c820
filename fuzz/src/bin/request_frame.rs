//! Request frames from every role, handled by a running node. The node must not stop.

#![no_main]

use mergeledger_fuzz::cluster::{BLOCK_INTERVAL, Cluster, encode_request_frame};
use mergeledger_fuzz::{define_target, prepend_selector, samples::*, split_selector};
use mergeledger_protocol::{client::RequestFrame, decode_prefix};
use mergeledger_types::Role;

define_target!(create_seeds, run_input);

const ROLES: [Role; 4] = [Role::Admin, Role::Mint, Role::Pay, Role::Read];
const MAX_FRAME_COUNT: usize = 4;

fn create_seeds() -> Vec<Vec<u8>> {
    let operations = create_operations(100);
    let mut frames = vec![create_requests(), create_submissions(&operations)];
    frames.extend(create_requests().into_iter().map(|request| vec![request]));
    frames.extend(operations.chunks(1).map(create_submissions));
    let mut frames: Vec<_> = frames.into_iter().map(encode_request_frame).collect();
    frames.push([&frames[1][..], &frames[0]].concat());
    frames.iter().map(|bytes| prepend_selector(0, bytes)).collect()
}

/// The input is a role, and then frames that arrive one block interval apart.
fn run_input(input: &[u8]) -> Option<()> {
    let (role_index, mut bytes) = split_selector(input, ROLES.len())?;
    let mut frames = (0..MAX_FRAME_COUNT)
        .map_while(|_| decode_prefix::<RequestFrame>(&mut bytes).ok())
        .peekable();
    frames.peek()?;
    let mut cluster = Cluster::start_nodes(1);
    for frame in frames {
        cluster.send_request_frame(ROLES[role_index], frame);
        cluster.run_for(BLOCK_INTERVAL).unwrap();
    }
    cluster.run_for(BLOCK_INTERVAL * 2).unwrap();
    Some(())
}
