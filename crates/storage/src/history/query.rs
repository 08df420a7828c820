//! The IDs of one lookup, arranged to answer "which of them are in this key range?" cheaply.

use mergeledger_types::{BlockNumber, PaymentId};

use super::candidates::Candidate;
use super::dense_range::find_densest_window;
use super::filter::visit_filter_matches;
use super::key::{IdHash, KeyRange, PageHash, SettlementKey, compute_index_key, get_id_key};
use super::sort::sort_by_key;
use super::target::{Lookup, LookupTarget};

#[derive(Clone, Copy)]
pub(super) struct Query {
    /// The ID, or its index key.
    pub key: u128,
    pub hash: IdHash,
    pub page_hash: PageHash,
    /// The position of the ID in the caller's list.
    pub position: u32,
}

impl Query {
    #[inline(always)]
    pub fn new(id: PaymentId, position: u32) -> Self {
        let hash = IdHash::new(id);
        Self { key: get_id_key(id), hash, page_hash: hash.to_page_hash(), position }
    }

    pub fn create_candidate(&self, block: BlockNumber) -> Candidate {
        Candidate { block, hash: Some(self.page_hash), position: Some(self.position) }
    }
}

/// Time-ordered IDs meet only a few ranges, and scanning the list for each is cheaper than sorting
/// it. So the list sorts itself only once its scans have cost about as much as a sort.
pub(super) struct QueryList {
    queries: Vec<Query>,
    bounds: KeyRange,
    remaining_scan_count: u32,
}

impl QueryList {
    const MAX_SCAN_COUNT: u32 = 12;

    /// Returns the largest cluster of the IDs, and all the others. The cluster has narrow bounds
    /// however many random or clock-skewed IDs there are.
    /// It omits the IDs outside `range`.
    pub fn split_ids(lookup: Lookup, range: KeyRange) -> [Self; 2] {
        let ids = &*lookup.list_page_ids();
        let (mut cluster, mut others) = (Self::new(Self::MAX_SCAN_COUNT), Self::new(1));
        let has_released_keys = matches!(lookup.target, LookupTarget::ReleasedRecord);
        let is_in_range = |id: PaymentId| {
            range.contains_key(get_id_key(id)) || has_released_keys && range.contains_key(id.0)
        };
        if ids.iter().any(|&id| is_in_range(id)) {
            let window = find_densest_window(ids, |id| id.0);
            cluster.queries.reserve(ids.len());
            others.queries.reserve(ids.len());
            for (position, &id) in (0..).zip(ids).filter(|&(_, &id)| is_in_range(id)) {
                let list = match window.contains_key(get_id_key(id)) {
                    true => &mut cluster,
                    false => &mut others,
                };
                list.push_id(id, position, lookup);
            }
        }
        // Among random IDs, one is a cluster by itself. Each list costs a pass over all runs.
        if cluster.has_single_key() && !others.queries.is_empty() {
            others.bounds.include_range(cluster.bounds);
            others.queries.append(&mut cluster.queries);
        }
        [cluster, others]
    }

    fn new(remaining_scan_count: u32) -> Self {
        Self { queries: Vec::new(), bounds: KeyRange::EMPTY, remaining_scan_count }
    }

    /// `page_id` is at `position` of [`Lookup::list_page_ids`].
    #[inline(always)]
    fn push_id(&mut self, page_id: PaymentId, position: u32, lookup: Lookup) {
        use SettlementKey::{Commit, Id, Refusal, UnknownParent};
        let query = Query::new(page_id, position);
        self.bounds.include_key(query.key);
        self.queries.push(query);
        if !page_id.is_settlement() {
            return;
        }
        let id = lookup.ids[position as usize];
        let keys: &[_] = match lookup.target {
            LookupTarget::Record | LookupTarget::ReleasedRecord => &[(Id, id)],
            LookupTarget::LastCommit => &[(Commit, id), (UnknownParent, page_id)],
            LookupTarget::Settlements(..) => {
                &[(Commit, id), (Refusal, id), (UnknownParent, page_id)]
            }
        };
        let hashes = keys.iter().map(|&(key, id)| IdHash::from_settlement_key(key, id));
        self.queries.extend(hashes.map(|hash| Query { hash, ..query }));
        if matches!(lookup.target, LookupTarget::ReleasedRecord) {
            // A later release may have indexed the pages of the earlier one.
            let hash = IdHash::from_released_id(id);
            let (page_hash, start) = (hash.to_page_hash(), self.queries.len() - 1 - keys.len());
            self.queries.extend_from_within(start..);
            self.queries[start..][..1 + keys.len()]
                .iter_mut()
                .for_each(|it| it.page_hash = page_hash);
            self.queries.push(Query { key: id.0, hash, page_hash, position });
            self.bounds.include_key(id.0);
        }
    }

    /// Returns whether all queries are of one ID, or of one family.
    pub fn has_single_key(&self) -> bool {
        self.bounds.first == self.bounds.last
    }

    /// Returns a sorted list with each ID's index key.
    pub fn to_index_queries(&self) -> Self {
        let convert_query = |it: &Query| Query { key: compute_index_key(it.key, it.hash), ..*it };
        let mut queries = Vec::from_iter(self.queries.iter().map(convert_query));
        sort_by_key(&mut queries, |query| query.key);
        Self { queries, bounds: self.bounds.to_index_range(), remaining_scan_count: 0 }
    }

    /// Removes the queries whose positions are in the sorted `positions`.
    pub fn remove_positions(&mut self, positions: &[u32]) {
        if !positions.is_empty() {
            self.queries.retain(|query| positions.binary_search(&query.position).is_err());
        }
    }

    pub fn get_queries(&self) -> &[Query] {
        &self.queries
    }

    pub fn get_bounds(&self) -> KeyRange {
        self.bounds
    }

    /// Returns a slice that includes every query in `range`, and is empty if there is none.
    pub fn select_range(&mut self, range: KeyRange) -> &[Query] {
        if !self.bounds.intersects_range(range) {
            return &[];
        }
        if self.remaining_scan_count > 1 {
            self.remaining_scan_count -= 1;
            let start = self.queries.iter().position(|query| range.contains_key(query.key));
            return start.map_or(&[], |start| &self.queries[start..]);
        }
        if self.remaining_scan_count == 1 {
            self.remaining_scan_count = 0;
            sort_by_key(&mut self.queries, |query| query.key);
        }
        let tail = &self.queries[self.queries.partition_point(|query| query.key < range.first)..];
        &tail[..tail.partition_point(|query| query.key <= range.last)]
    }
}

/// Visits the queries that are in `range` and pass `filter`.
#[inline]
pub(super) fn probe_filter(
    queries: &[Query],
    range: KeyRange,
    filter: &[u8],
    mut visit: impl FnMut(&Query),
) {
    // The filter comes first, because a range check on unsorted queries often mispredicts.
    visit_filter_matches(
        filter,
        queries,
        |query| query.hash,
        |query| {
            if range.contains_key(query.key) {
                visit(query);
            }
        },
    );
}
