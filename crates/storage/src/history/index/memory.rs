//! Divides a node's memory for filters and fences among its shards and their runs.
//!
//! Every random ID probes every run, and pays a page read for each run without a filter. So fences
//! come first, and then filters from the smallest run to the largest. See `journal/index-memory.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::Run;

const MIN_BITS_PER_KEY: u64 = 8;
/// Of a run that holds all entries of its shard.
const MAX_BASE_BITS_PER_KEY: u64 = 16;
const MAX_BITS_PER_KEY: u64 = 22;
/// Most runs are small, so their false positives add up, and their memory does not.
const SMALL_RUN_BITS_PER_KEY: u64 = 28;
/// A small run's filter takes at most this fraction of its shard's memory.
const SMALL_RUN_MEMORY_DIVISOR: u64 = 32;

pub(in crate::history) struct IndexMemory {
    capacity_bytes: AtomicU64,
    used_bytes: AtomicU64,
    shard_count: AtomicU64,
}

impl IndexMemory {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes: AtomicU64::new(capacity_bytes),
            used_bytes: AtomicU64::new(0),
            shard_count: AtomicU64::new(1),
        }
    }

    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Ordering::Relaxed);
    }

    fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    pub fn set_shard_count(&self, shard_count: usize) {
        self.shard_count.store(shard_count.max(1) as u64, Ordering::Relaxed);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// IDs are spread evenly over shards. An eighth is left for the outputs of unfinished merges.
    pub(super) fn get_shard_bytes(&self) -> u64 {
        self.get_capacity_bytes() / 8 * 7 / self.shard_count.load(Ordering::Relaxed)
    }

    /// Returns the memory for the retained blocks of a shard with `runs`: three quarters of what would
    /// remain during a merge of all of them.
    pub fn compute_retention_bytes(&self, runs: &[Arc<Run>]) -> usize {
        let run_bytes: u64 = runs.iter().map(|run| run.fence_bytes + run.filter_bytes).sum();
        (self.get_shard_bytes().saturating_sub(2 * run_bytes) / 4 * 3) as usize
    }

    /// Decides which sections of a shard's `runs` stay in memory, and frees all others.
    pub fn allocate_to_runs(&self, runs: &[Arc<Run>]) {
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|run| run.entry_count);
        let mut remaining_bytes = self.get_shard_bytes();
        let mut allocate_bytes = |byte_count: u64| {
            let allocated_bytes = byte_count.min(remaining_bytes);
            remaining_bytes -= allocated_bytes;
            allocated_bytes
        };
        let fence_limits = Vec::from_iter(runs.iter().map(|run| allocate_bytes(run.fence_bytes)));
        for (run, fence_limit) in runs.iter().zip(fence_limits) {
            run.set_memory_limits(fence_limit, allocate_bytes(run.filter_bytes));
        }
    }

    /// Returns the filter size for a run with `entry_count` of its shard's `total_count` entries.
    ///
    /// The sum of the runs' false-positive rates is lowest if each rate is proportional to its
    /// run's size, which takes 1.5 more bits for each halving (Dayan et al., "Monkey", 2017).
    pub(super) fn choose_bits_per_key(&self, entry_count: u64, total_count: u64) -> usize {
        let shard_bits = self.get_shard_bytes().saturating_mul(8);
        if entry_count * SMALL_RUN_BITS_PER_KEY <= shard_bits / SMALL_RUN_MEMORY_DIVISOR {
            return SMALL_RUN_BITS_PER_KEY as usize;
        }
        let base_bits = (shard_bits / 3 * 2 / total_count.max(1))
            .clamp(MIN_BITS_PER_KEY, MAX_BASE_BITS_PER_KEY);
        let filtered_count = total_count.min(shard_bits / MIN_BITS_PER_KEY);
        let halving_count = (filtered_count / entry_count.max(1)).max(1).ilog2();
        (base_bits + u64::from(halving_count) * 3 / 2).min(MAX_BITS_PER_KEY) as usize
    }

    /// Returns `None` if the node would then use more than its capacity.
    pub(super) fn reserve_bytes(self: &Arc<Self>, byte_count: u64) -> Option<Reservation> {
        let add_bytes =
            |used: u64| Some(used + byte_count).filter(|&total| total <= self.get_capacity_bytes());
        self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).ok()?;
        Some(Reservation { memory: Arc::clone(self), byte_count })
    }

    /// Whether the output of a merge may take more memory, and still leave some for new runs.
    pub(super) fn has_spare_capacity(&self) -> bool {
        self.get_used_bytes() < self.get_capacity_bytes() / 16 * 15
    }
}

pub(super) struct Reservation {
    memory: Arc<IndexMemory>,
    byte_count: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// One kind of section of a run's partitions, as far as it is in memory.
pub(super) struct ResidentSections<T> {
    /// By partition.
    sections: Vec<Option<(T, Reservation)>>,
    /// The sections of this many leading partitions may be in memory.
    allowed_count: usize,
    /// Of the allowed sections.
    loaded_count: usize,
    limit_bytes: Option<u64>,
}

impl<T> Default for ResidentSections<T> {
    fn default() -> Self {
        Self { sections: Vec::new(), allowed_count: 0, loaded_count: 0, limit_bytes: None }
    }
}

impl<T> ResidentSections<T> {
    pub fn push_section(&mut self, section: Option<(T, Reservation)>) {
        self.loaded_count += usize::from(section.is_some());
        self.sections.push(section);
        self.allowed_count = self.sections.len();
    }

    #[inline]
    pub fn get_section(&self, index: usize) -> Option<&T> {
        self.sections[index].as_ref().map(|(section, _)| section)
    }

    pub fn is_fully_allowed(&self) -> bool {
        self.allowed_count == self.sections.len()
    }

    pub fn has_unloaded_section(&self) -> bool {
        self.loaded_count < self.allowed_count
    }

    pub fn is_due_for_loading(&self, index: usize) -> bool {
        index < self.allowed_count && self.sections[index].is_none()
    }

    pub fn insert_section(&mut self, index: usize, section: T, reservation: Reservation) {
        if self.is_due_for_loading(index) {
            self.sections[index] = Some((section, reservation));
            self.loaded_count += 1;
        }
    }

    pub fn set_limit(&mut self, limit_bytes: u64, section_sizes: impl Iterator<Item = u64>) {
        if self.limit_bytes.replace(limit_bytes) != Some(limit_bytes) {
            let subtract_size = |remaining: &mut u64, size| {
                remaining.checked_sub(size).map(|difference| *remaining = difference)
            };
            self.allowed_count = section_sizes.scan(limit_bytes, subtract_size).count();
            self.sections[self.allowed_count..].fill_with(|| None);
            self.loaded_count = self.sections.iter().flatten().count();
        }
    }
}
