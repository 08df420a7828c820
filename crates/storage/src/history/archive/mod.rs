//! History in the archive. See `journal/archive.md`.
//!
//! An [`upload`] copies blocks into an [`object`]. A [`deletion`] later replaces their segment with
//! entries of the [`catalog`], through which a [`lookup`] or an export finds the object. The [`chain`]
//! repairs objects, and [`loss`] limits the effect of those that no replica can repair. A restore
//! has no catalog, and [`walk`]s the chain.

mod catalog;
mod chain;
mod check;
mod deletion;
mod held_blocks;
mod id_digest;
mod id_filter;
mod import;
mod indexing;
mod inheritance;
mod lookup;
mod loss;
mod marker;
mod name;
mod object;
mod reader;
mod recovery;
mod upload;
mod verification;
mod walk;

pub(super) use self::catalog::{Catalog, CatalogDirectory, CatalogEntry};
pub use self::chain::{ChainCursor, RecordedChain};
pub use self::check::{ChainPosition, LinkCheck, LinkState};
pub use self::deletion::DeletionTask;
pub(super) use self::import::export_entries;
pub use self::inheritance::CatalogWriter;
pub(super) use self::lookup::{ArchiveSearch, screen_catalog};
pub use self::loss::{DeclarationError, check_blocks_are_missing, declare_blocks_lost};
pub use self::marker::{
    ExpectedMarkers, check_archive_marker, check_recorded_objects, create_archive_marker,
    create_lineage_directory,
};
pub use self::name::HistoryObjectId;
pub use self::object::{HistoryObject, HistoryObjectHeader};
pub(super) use self::recovery::{find_unindexed_ranges, open_catalog, open_retained_segments};
pub use self::upload::{ArchiveStep, ArchiveTask};
pub use self::verification::{has_verification_marker, record_verification};
pub use self::walk::ChainWalker;
