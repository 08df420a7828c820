//! The blocking part of a head: it checks the archive's newest one, and writes the successor.
//! A *probe* is the attempt of a node that does not lead. It only reads.

use std::{io, sync::Arc};

use mergeledger_protocol::archive::{Head, HeadLedger, HeadPosition, LedgerEnd, Seal};
use mergeledger_storage::{
    ArchiveFailure, HeadWrite, Heads, ObjectStore, StorageError, check_archive_marker,
    check_recorded_objects, create_archive_marker,
};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime};

use super::HeadCheck;
use crate::message::Leadership;
use crate::state::{Ballot, LogPosition, State};

/// Only a seal or a deposed leader's late write overtakes a leader, so repetitions are rare.
const MAX_WRITE_COUNT: usize = 3;

pub struct HeadAttempt {
    /// `None` for a probe.
    pub(super) leadership: Option<Leadership>,
    pub(super) start_time: MonotonicTime,
    /// Committed, so that every later leader's log has its position.
    pub(super) state: Box<State>,
    /// The last head that this leader has written, which `state` may lack.
    pub(super) written_number: u64,
    /// A head that has stayed the newest one for the whole watch of a recovered leader.
    pub(super) idle_number: Option<u64>,
    #[cfg(feature = "planted-bugs")]
    pub(super) accepts_any_head: bool,
}

pub struct HeadResult {
    pub(super) leadership: Option<Leadership>,
    pub(super) start_time: MonotonicTime,
    pub(super) outcome: Result<Outcome, StorageError>,
}

pub(super) enum Outcome {
    Written {
        number: u64,
        pruning_error: Option<StorageError>,
    },
    Ended(LedgerEnd),
    /// The newest head is corrupt, and not known to be this cluster's. So it may be a seal.
    CorruptHead(StorageError),
    /// The newest head has `seal`. Without one, the location is the ledger's current archive.
    Probed {
        lineage: Lineage,
        seal: Option<Seal>,
    },
    /// The newest head has `number`, and its writer may still be running.
    Observed {
        number: u64,
    },
    /// [`Heads::find_last_block`] returned `block`, which follows those of the attempt's state.
    LaterTail {
        head_number: u64,
        block: BlockNumber,
    },
}

impl HeadAttempt {
    pub(super) fn new_probe(start_time: MonotonicTime, state: &State) -> Self {
        Self {
            leadership: None,
            start_time,
            state: Box::new(state.clone()),
            written_number: 0,
            idle_number: None,
            #[cfg(feature = "planted-bugs")]
            accepts_any_head: false,
        }
    }

    /// Blocks. Pass the result to [`crate::Sequencer::handle_head_result`].
    pub fn run(self, archive: &dyn ObjectStore) -> HeadResult {
        let lineage = self.state.lineage.expect("an attempt's state has a lineage");
        let heads = Heads { archive, lineage };
        let outcome = match self.leadership {
            Some(_) => self.write_head(heads),
            None => self.probe_archive(heads),
        };
        HeadResult { leadership: self.leadership, start_time: self.start_time, outcome }
    }

    fn probe_archive(&self, heads: Heads) -> Result<Outcome, StorageError> {
        let newest_number = heads.find_newest_number()?;
        let seal = match read_head(heads, newest_number) {
            Err(error) if is_corruption(&error) => None,
            result => result?.seal,
        };
        if seal.is_none() {
            self.check_archive(heads, newest_number)?;
        }
        Ok(Outcome::Probed { lineage: heads.lineage, seal })
    }

    fn write_head(&self, heads: Heads) -> Result<Outcome, StorageError> {
        let (recorded_number, head) = (self.state.archive.head_number, self.create_head());
        for _ in 0..MAX_WRITE_COUNT {
            let newest_number = heads.find_newest_number()?;
            if let Some(outcome) = self.check_newest_head(heads, newest_number)? {
                return Ok(outcome);
            }
            let is_recovered = self.state.ownership.head_check == HeadCheck::Pending;
            // Disks from after the newest head have its position, but can lack later blocks.
            if is_recovered {
                let block = heads.find_last_block(newest_number)?;
                if block > self.state.last_block {
                    return Ok(Outcome::LaterTail { head_number: newest_number, block });
                }
            }
            self.check_archive(heads, newest_number)?;
            if self.is_first_head() {
                create_archive_marker(heads.archive, heads.lineage)?;
            }
            if is_recovered && newest_number > 0 && self.idle_number != Some(newest_number) {
                return Ok(Outcome::Observed { number: newest_number });
            }
            let number = newest_number.max(recorded_number) + 1;
            match (heads.create_head(number, &head)?, head.seal) {
                (HeadWrite::Overtaken, _) => {}
                (HeadWrite::Newest { .. }, Some(seal)) => return Ok(Outcome::Ended(seal.into())),
                (HeadWrite::Newest { expired_numbers }, None) => {
                    let pruning_error = heads.delete_heads(&expired_numbers).err();
                    return Ok(Outcome::Written { number, pruning_error });
                }
            }
        }
        Err(create_error(heads.lineage, "no new head appears as the newest one in its listing"))
    }

    /// Returns `None` if the head `number` may get a successor.
    fn check_newest_head(
        &self,
        heads: Heads,
        number: u64,
    ) -> Result<Option<Outcome>, StorageError> {
        let is_own = number <= self.state.archive.head_number.max(self.written_number);
        let head = match read_head(heads, number) {
            Err(error) if error.is_object_loss() && (is_own || self.is_waived()) => {
                return Ok(None);
            }
            Err(error) if is_corruption(&error) => return Ok(Some(Outcome::CorruptHead(error))),
            result => result?,
        };
        let foreign_ledger = head.ledger.filter(|ledger| !self.has_position(ledger.position));
        let foreign_end = foreign_ledger
            .map(|ledger| LedgerEnd::Superseded { head_number: number, block: ledger.last_block });
        Ok(head.seal.map(LedgerEnd::from).or(foreign_end).map(Outcome::Ended))
    }

    fn has_position(&self, position: HeadPosition) -> bool {
        #[cfg(feature = "planted-bugs")]
        if self.accepts_any_head {
            return true;
        }
        let HeadPosition { generation_round: round, generation_nonce: boot_nonce, index } =
            position;
        let position = LogPosition { generation: Ballot { round, boot_nonce }, index };
        position <= self.state.position
            && !self.state.ancestry.excludes_position(self.state.get_generation_start(), position)
    }

    /// Fails unless the location is the ledger's current archive, or may become its first one.
    fn check_archive(&self, heads: Heads, newest_number: u64) -> Result<(), StorageError> {
        let (Heads { archive, lineage }, recorded) = (heads, &self.state.archive);
        if let Some(original) = recorded.rehearsed_lineage.filter(|_| newest_number == 0) {
            let names = archive.list_object_names(&format!("{original}/backup/points"));
            if !names.map_err(|error| create_error(original, error))?.is_empty() {
                return Err(create_error(original, "a rehearsal must not use this archive"));
            }
        }
        if self.is_first_head() {
            return Ok(());
        }
        check_archive_marker(archive, lineage)?;
        if recorded.head_number.max(self.written_number) == 0 && !self.is_waived() {
            check_recorded_objects(archive, lineage, recorded)?;
        }
        let min_number = if self.is_waived() { 0 } else { recorded.head_number };
        heads.check_newest_number(newest_number, min_number)
    }

    fn is_first_head(&self) -> bool {
        self.state.archive.head_number == 0 && !self.state.archive.has_vote()
    }

    fn is_waived(&self) -> bool {
        self.state.ownership.head_check == HeadCheck::Waived
    }

    fn create_head(&self) -> Head {
        let State { position: LogPosition { generation, index }, ownership, .. } = *self.state;
        let State { config, archive, .. } = &*self.state;
        let ledger = HeadLedger {
            position: HeadPosition {
                generation_round: generation.round,
                generation_nonce: generation.boot_nonce,
                index,
            },
            last_block: self.state.last_block,
            last_timestamp_micros: self.state.last_timestamp_micros,
            cluster_id: config.cluster_id,
            origin: config.origin,
            assets: config.assets.clone(),
            archive: Arc::unwrap_or_clone(Arc::clone(archive)),
        };
        let final_block = ownership.final_block.filter(|&block| block <= archive.audited_block);
        let seal = final_block.map(|block| Seal::Final { block });
        Head { ledger: Some(ledger), seal, successor_start: None }
    }
}

/// Returns an empty head for the `number` 0.
fn read_head(heads: Heads, number: u64) -> Result<Head, StorageError> {
    if number == 0 { Ok(Head::default()) } else { heads.read_head(number) }
}

fn is_corruption(error: &StorageError) -> bool {
    matches!(error, StorageError::Archive { failure: ArchiveFailure::Corrupt(_), .. })
}

fn create_error(lineage: Lineage, reason: impl ToString) -> StorageError {
    let failure = ArchiveFailure::Unavailable(io::Error::other(reason.to_string()));
    StorageError::Archive { object_name: format!("{lineage}/"), failure }
}
