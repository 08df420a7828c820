//! The outlier index: which block holds an ID that is outside its block's dense range.
//!
//! The index is a size-tiered log-structured merge tree. Each [`Run`] covers a range of blocks,
//! and has an entry for every outlier in them. Every flushed block with outliers is covered by
//! exactly one run.

mod bucket_filter;
mod copy;
mod fences;
mod filter;
mod memory;
mod merge;
mod page;
mod reader;
mod run;
mod slices;
mod writer;

pub(super) use copy::{IndexCopy, IndexRequest, IndexResponse};
pub(super) use fences::Fence;
pub(super) use filter::Filter;
pub(super) use memory::IndexMemory;
pub(super) use merge::{Merge, choose_merge_inputs, copy_run_prefix};
pub(super) use page::decode_exact_page;
pub(super) use run::{Partition, Run};
pub(super) use writer::create_run;
