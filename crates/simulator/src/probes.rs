//! Counts how often rare paths ran, so that a passing run proves that it tested them.

use std::{fmt, ops};

use mergeledger_node::RarePaths;
use mergeledger_protocol::status::NodeCounters;

macro_rules! define_probes {
    ($($name:ident),* $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Probe { $($name),* }

        impl Probe {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

define_probes! {
    ExecutedBlock, CopiedBlock, InstalledSnapshot, Checkpoint, RecycledLog, Bypass, SecondPass,
    RelayedBundle, RulesUpgrade, UpgradeWithNodeDown, IntervalChange, EarlyReply,
    SiblingReply, SiblingReplay, SiblingResolution, SiblingSkip,
    ColdId, SkippedEntry, PipelinedBlock, PipelinedAccountUpdate, RecoveredDeferredRepeat,
    FetchedEntry, Deferral, Replay, Overloaded, LeaderChange, VoterChange, ReplicaMove,
    Substitution, SubstituteFailure, Follower, PushedEffects, MiscomputingNode, ForeignDisk, DigestTie,
    SiblingFailureDuringMove,
    Sweep, EmptySweep,
    Commit, Refusal, IdConflict, Cancellation, ContendedRefusal, UnknownOutcome, Read, Lookup,
    PeriodRefusal,
    CountRefusal, Hold, Capture, Void, Refund, Expiry, ExceededParent, ExpiredHold, MissingParent,
    HoldLimit, ScopeRefusal,
    RestoredLedger, RestoredCheckpoint,
    Kill, PowerLoss, FailedDiskWrite, EmptiedDisk, SupersededProcess, RolledBackDisk, CorruptedDisk, FullDisk,
    ScrubPass, ScrubbedCorruption, Outage, AddedNode, RemovedNode, DetectedDivergence,
    ArchivedByte, ArchiveFailure, DeletedHistoryByte, ArchiveIdCheck, LostObject, UnrepairableObject,
    RestoreSeal, FinalSeal, OldDiskMajority,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeCounts([u64; Probe::ALL.len()]);

impl Default for ProbeCounts {
    fn default() -> Self {
        Self([0; Probe::ALL.len()])
    }
}

impl ProbeCounts {
    pub fn get_count(&self, probe: Probe) -> u64 {
        self.0[probe as usize]
    }

    pub(crate) fn record_hit(&mut self, probe: Probe) {
        self.0[probe as usize] += 1;
    }

    pub(crate) fn add_rare_paths(&mut self, paths: RarePaths) {
        self.0[Probe::PipelinedAccountUpdate as usize] +=
            u64::from(paths.has_pipelined_account_update);
        self.0[Probe::RecoveredDeferredRepeat as usize] +=
            u64::from(paths.has_recovered_deferred_repeat);
    }

    /// Adds the totals of a process that ends.
    pub(crate) fn add_node_counters(&mut self, counters: &NodeCounters) {
        assert_eq!(counters.duplicate_id_count, 0, "the cross-check found IDs with two outcomes");
        for (probe, count) in [
            (Probe::ExecutedBlock, counters.executed_block_count),
            (Probe::CopiedBlock, counters.copied_block_count),
            (Probe::InstalledSnapshot, counters.installed_snapshot_count),
            (Probe::DigestTie, counters.digest_tie_count),
            (Probe::Checkpoint, counters.checkpoint_count),
            (Probe::ScrubPass, counters.scrub_pass_count),
            (Probe::ScrubbedCorruption, counters.scrub_corruption_count),
            (Probe::ArchivedByte, counters.archived_bytes),
            (Probe::ArchiveFailure, counters.archive_failure_count),
            (Probe::DeletedHistoryByte, counters.deleted_history_bytes),
            (Probe::ArchiveIdCheck, counters.archive_id_count),
            (Probe::Bypass, counters.bypass_count),
            (Probe::Deferral, counters.deferred_count),
            (Probe::SiblingReply, counters.sibling_reply_count),
            (Probe::SiblingReplay, counters.sibling_replay_count),
            (Probe::SiblingResolution, counters.sibling_resolved_count),
            (Probe::SiblingSkip, counters.sibling_skip_count),
            (Probe::EarlyReply, counters.later_pass_outcome_count),
            (Probe::ColdId, counters.cold_id_count),
            (Probe::SkippedEntry, counters.skipped_entry_count),
            (Probe::PipelinedBlock, counters.pipelined_block_count),
            (Probe::Replay, counters.replayed_count),
            (Probe::Overloaded, counters.overloaded_count),
        ] {
            self.0[probe as usize] += count;
        }
    }
}

impl ops::AddAssign<&Self> for ProbeCounts {
    fn add_assign(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, count)| *total += count);
    }
}

impl fmt::Display for ProbeCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Probe::ALL.iter().try_for_each(|&probe| {
            writeln!(formatter, "{:<24} {}", format!("{probe:?}"), self.get_count(probe))
        })
    }
}
