//! What machines and clients share: time, the network, and the record of the run.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use mergeledger_node::{ConnectionId, Lane};
use mergeledger_types::NodeId;
use xxhash_rust::xxh3::Xxh3Default;

use crate::connections::ConnectionEvent;
use crate::machine::ProcessEvent;
use crate::network::Network;
use crate::scheduler::Scheduler;
use crate::{ProbeCounts, SimulatedArchive};

/// The wall-clock time at which most runs start.
const START_UNIX_MICROS: u64 = 1_800_000_000_000_000;

pub(crate) enum Event {
    Process { node: NodeId, boot_nonce: u64, event: ProcessEvent },
    PeerFrame { from: NodeId, to: NodeId, bytes: Vec<u8> },
    Connection(ConnectionId, ConnectionEvent),
    PollClient(usize),
    ObserveNodes,
}

pub(crate) struct Environment {
    pub scheduler: Scheduler<Event>,
    pub network: Network,
    pub probes: ProbeCounts,
    pub start_unix_micros: u64,
    /// The nodes that start from now on use it.
    pub archive: Option<SimulatedArchive>,
    trace_hasher: Xxh3Default,
}

impl Environment {
    pub fn new(network: Network) -> Self {
        let (scheduler, probes) = (Scheduler::new(), ProbeCounts::default());
        Self {
            scheduler,
            network,
            probes,
            start_unix_micros: START_UNIX_MICROS,
            archive: None,
            trace_hasher: Xxh3Default::new(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.scheduler.get_time()
    }

    pub fn get_unix_micros(&self) -> u64 {
        self.start_unix_micros + self.get_time().as_micros() as u64
    }

    /// Returns how long a job of `lane` waits for the archive.
    pub fn get_archive_delay(&self, node: NodeId, lane: Lane) -> Duration {
        let archive = self.archive.as_ref().filter(|_| {
            matches!(
                lane,
                Lane::Archive | Lane::ArchiveRead | Lane::ArchiveMaintenance | Lane::Head
            )
        });
        archive.map_or(Duration::ZERO, |archive| archive.get_delay(node))
    }

    /// Adds a frame and the time of its sending to the trace hash.
    pub fn hash_frame(&mut self, bytes: &[u8]) {
        (self.get_time(), bytes).hash(&mut self.trace_hasher);
    }

    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.finish()
    }
}
