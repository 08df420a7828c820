//! The objects `LINEAGE/heads/N`. See `journal/heads-and-seals.md`.
//!
//! A writer reads the newest head and creates its successor, so two writers never both succeed the
//! same head. Pruning frees old names, but never the newest. So a write counts only if a listing
//! after it shows no higher number.

use std::io;

use mergeledger_protocol::archive::{Head, Seal, SuccessorStart};
use mergeledger_protocol::extensible;
use mergeledger_types::{BlockNumber, ClusterId, Lineage};

use crate::{
    ArchiveFailure, ObjectStore, StorageError, append_object_trailer, create_lineage_directory,
    verify_object_trailer,
};

/// A reader has about as many seconds between its listing and its read.
const RETAINED_HEAD_COUNT: usize = 32;
/// Bounds the duration of one call after deletions have failed for some time.
const MAX_PRUNED_HEAD_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub struct Heads<'a> {
    pub archive: &'a dyn ObjectStore,
    pub lineage: Lineage,
}

#[derive(Debug, PartialEq)]
pub enum HeadWrite {
    /// With the argument for [`Heads::delete_heads`].
    Newest { expired_numbers: Vec<u64> },
    /// Another writer has taken that number, or a higher one.
    Overtaken,
}

impl Heads<'_> {
    /// Returns 0 if there is no head.
    pub fn find_newest_number(self) -> Result<u64, StorageError> {
        Ok(self.list_numbers()?.pop().unwrap_or(0))
    }

    pub fn read_head(self, number: u64) -> Result<Head, StorageError> {
        let name = self.format_name(number);
        let bytes = self.archive.read_object(&name).map_err(|it| create_error(&name, it))?;
        extensible::decode(verify_object_trailer(&name, &bytes)?)
            .map_err(|error| create_error(&name, ArchiveFailure::Corrupt(error.to_string())))
    }

    /// Skips corrupt heads, so the result may lack a seal that the lineage has.
    pub fn find_newest_intact_head(self) -> Result<Option<Head>, StorageError> {
        let mut heads = self.list_numbers()?.into_iter().rev().map(|it| self.read_head(it));
        heads.find(|head| !head.as_ref().is_err_and(StorageError::is_object_loss)).transpose()
    }

    /// Returns the block of `backup seal`, unless the ledger has since been restored into another
    /// cluster than `cluster_id`, which may have later blocks.
    pub fn find_sealed_block(
        self,
        cluster_id: Option<ClusterId>,
    ) -> Result<Option<BlockNumber>, StorageError> {
        for number in self.list_numbers()?.into_iter().rev() {
            match self.read_head(number).map(|head| head.seal) {
                Ok(Some(Seal::Final { block })) => return Ok(Some(block)),
                Ok(Some(Seal::Restored { cluster_id: id, .. })) if Some(id) == cluster_id => {}
                Err(error) if !error.is_object_loss() => return Err(error),
                Ok(_) | Err(_) => break,
            }
        }
        Ok(None)
    }

    /// Returns the highest `BLOCK` of the objects `LINEAGE/tails/BLOCK-*`, or 0 if there is none.
    /// If `newest_number` is 0, as before an upgrade to 0.5.0, the restore points count too.
    pub fn find_last_block(self, newest_number: u64) -> Result<BlockNumber, StorageError> {
        let mut names = self.list_names("tails")?;
        if newest_number == 0 {
            names.extend(self.list_names("backup/points")?);
        }
        let parse_block = |name: &String| name.rsplit('/').next()?.split_once('-')?.0.parse().ok();
        Ok(names.iter().filter_map(parse_block).max().unwrap_or_default())
    }

    /// The caller must have checked the head before `number`. After an error, the head may exist.
    pub fn create_head(self, number: u64, head: &Head) -> Result<HeadWrite, StorageError> {
        assert!(number > 0, "heads are numbered from 1");
        let name = self.format_name(number);
        let bytes = append_object_trailer(&name, extensible::encode(head));
        match self.archive.create_object(&name, bytes.into()) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                return Ok(HeadWrite::Overtaken);
            }
            result => result.map_err(|error| create_error(&name, error))?,
        }
        let mut numbers = self.list_numbers()?;
        if numbers.last() != Some(&number) {
            return Ok(HeadWrite::Overtaken);
        }
        let expired_count = numbers.len().saturating_sub(RETAINED_HEAD_COUNT);
        numbers.truncate(expired_count.min(MAX_PRUNED_HEAD_COUNT));
        Ok(HeadWrite::Newest { expired_numbers: numbers })
    }

    /// Returns false if `observed_number` is no longer that of the newest head.
    pub fn create_seal(self, observed_number: u64, seal: Seal) -> Result<bool, StorageError> {
        self.create_seal_with_successor(observed_number, seal, None)
    }

    pub fn create_seal_with_successor(
        self,
        observed_number: u64,
        seal: Seal,
        successor_start: Option<SuccessorStart>,
    ) -> Result<bool, StorageError> {
        if self.find_newest_number()? != observed_number {
            return Ok(false);
        }
        if observed_number == 0 {
            create_lineage_directory(self.archive, self.lineage)?;
        }
        let previous = self.find_newest_intact_head()?.unwrap_or_default();
        let (number, head) =
            (observed_number + 1, Head { seal: Some(seal), successor_start, ..previous });
        Ok(self.create_head(number, &head)? != HeadWrite::Overtaken
            && self.read_head(number)? == head)
    }

    pub fn delete_heads(self, numbers: &[u64]) -> Result<(), StorageError> {
        numbers.iter().map(|&number| self.format_name(number)).try_for_each(|name| {
            self.archive.delete_object(&name).map_err(|error| create_error(&name, error))
        })
    }

    /// Fails if the archive is a copy from before the head `number` was written.
    pub fn check_progress(self, number: u64) -> Result<(), StorageError> {
        if number == 0 || self.archive.read_object_range(&self.format_name(number), 0..1).is_ok() {
            return Ok(());
        }
        self.check_newest_number(self.find_newest_number()?, number)
    }

    /// Like [`Self::check_progress`], with the result of [`Self::find_newest_number`].
    pub fn check_newest_number(self, newest_number: u64, number: u64) -> Result<(), StorageError> {
        let finding = match newest_number {
            _ if newest_number >= number => return Ok(()),
            0 => "has no head".to_owned(),
            _ => format!("ends with head {newest_number}"),
        };
        let message = format!(
            "the archive is an outdated copy, which {finding}; mount the current archive or copy \
             its newer objects, or else run `mergeledger backup recreate`"
        );
        Err(create_error(&self.format_name(number), io::Error::other(message)))
    }

    /// Returns the numbers in ascending order.
    fn list_numbers(self) -> Result<Vec<u64>, StorageError> {
        let names = self.list_names("heads")?;
        let parse_number = |name: &String| {
            let number = name.rsplit('/').next().filter(|it| it.len() == 12)?.parse().ok()?;
            (*name == self.format_name(number)).then_some(number)
        };
        let mut numbers = Vec::from_iter(names.iter().filter_map(parse_number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn list_names(self, subdirectory: &str) -> Result<Vec<String>, StorageError> {
        let directory = format!("{}/{subdirectory}", self.lineage);
        (self.archive.list_object_names(&directory))
            .map_err(|error| create_error(&directory, ArchiveFailure::Unavailable(error)))
    }

    fn format_name(self, number: u64) -> String {
        format!("{}/heads/{number:012}", self.lineage)
    }
}

fn create_error(name: &str, failure: impl Into<ArchiveFailure>) -> StorageError {
    StorageError::Archive { object_name: name.to_owned(), failure: failure.into() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryObjectStore;

    const BLOCK: BlockNumber = BlockNumber(9);

    fn create_heads(archive: &MemoryObjectStore, head_count: u64) -> Heads<'_> {
        let heads = Heads { archive, lineage: Lineage(7) };
        for number in 1..=head_count {
            let HeadWrite::Newest { expired_numbers } =
                heads.create_head(number, &Head::default()).unwrap()
            else {
                panic!("head {number} was overtaken");
            };
            heads.delete_heads(&expired_numbers).unwrap();
        }
        heads
    }

    fn create_restore_seal(cluster_id: u128) -> Seal {
        Seal::Restored { block: BLOCK, cluster_id: ClusterId(cluster_id) }
    }

    #[test]
    fn write_of_a_pruned_or_existing_number_does_not_count() {
        let archive = MemoryObjectStore::default();
        let heads = create_heads(&archive, 100);
        assert_eq!(archive.list_objects().len(), RETAINED_HEAD_COUNT);
        for number in [1, 50, 100] {
            assert_eq!(heads.create_head(number, &Head::default()).unwrap(), HeadWrite::Overtaken);
            assert!(!heads.create_seal(number - 1, create_restore_seal(1)).unwrap());
        }
        assert_eq!(heads.find_newest_number().unwrap(), 100);
    }

    #[test]
    fn only_an_archive_without_the_head_or_a_successor_is_outdated() {
        let archive = MemoryObjectStore::default();
        let heads = create_heads(&archive, 100);
        [0, 1, 100].into_iter().for_each(|number| heads.check_progress(number).unwrap());
        let error = heads.check_progress(101).unwrap_err().to_string();
        assert!(error.contains("outdated copy, which ends with head 100"), "{error}");
    }

    #[test]
    fn final_seal_counts_only_for_the_first_cluster_that_restores_it() {
        let archive = MemoryObjectStore::default();
        let heads = create_heads(&archive, 3);
        let find_block = |cluster_id| heads.find_sealed_block(Some(ClusterId(cluster_id))).unwrap();
        assert_eq!(find_block(1), None);
        assert!(heads.create_seal(3, Seal::Final { block: BLOCK }).unwrap());
        assert_eq!([1, 2].map(find_block), [Some(BLOCK); 2]);
        assert!(heads.create_seal(4, create_restore_seal(1)).unwrap());
        assert_eq!([1, 2].map(find_block), [Some(BLOCK), None]);
        assert!(heads.create_seal(5, create_restore_seal(2)).unwrap());
        assert_eq!([1, 2].map(find_block), [None; 2]);
    }
}
