//! Reads the whole state and history of every replica at one block, and compares them.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_checker::HistoryEvent;
use mergeledger_protocol::client::{
    Answer, BlockSelector, ExportedBlock, MAX_READ_KEY_COUNT, MAX_SETTLEMENT_READ_ID_COUNT, Query,
    Request, Response,
};
use mergeledger_types::{
    Account, AssetId, BlockNumber, Body, DecidedBlock, NodeId, PaymentId, PaymentSettlements,
    SettlementAction, SettlementRange, ShardId, ShardSummary, StoredOperation,
};

use crate::{Cluster, Probe};

/// Reading everything can uncover latent corruption, whose repair takes a snapshot transfer.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Default, PartialEq)]
struct ReplicaState {
    summary: ShardSummary,
    accounts: Vec<Account>,
    blocks: Vec<DecidedBlock>,
    lookups: Vec<Option<StoredOperation>>,
    /// Empty unless the shard has a submitted settlement or hold.
    settlements: Vec<Option<PaymentSettlements>>,
}

struct ReplicaReader {
    shard: ShardId,
    node: NodeId,
    /// The submitted IDs of this shard.
    ids: Vec<PaymentId>,
    next_query: Option<Query>,
    state: ReplicaState,
}

/// Panics unless all replicas agree, and returns their state as events for the checker.
/// `ids` are all IDs that were ever submitted.
pub(crate) fn audit_replicas(cluster: &mut Cluster, ids: &[PaymentId]) -> Vec<HistoryEvent> {
    let (block, readers) = read_newest_block(cluster, ids);
    let mut events = Vec::new();
    let mut shard_states = Vec::new();
    for replicas in readers.chunk_by(|left, right| left.shard == right.shard) {
        let first = &replicas[0];
        for other in replicas {
            let (shard, nodes) = (first.shard, [first.node, other.node]);
            assert_eq!(
                first.state, other.state,
                "replicas of shard {shard} differ on nodes {nodes:?}"
            );
        }
        check_export(first);
        check_settlement_lists(first);
        let parents = first.ids.iter().zip(first.state.settlements.clone());
        events.extend(parents.map(|(&id, read)| HistoryEvent::ParentRead {
            min_block: block,
            block,
            id,
            state: read.and_then(|it| it.state),
        }));
        let is_expiry = |stored: &&StoredOperation| matches!(&stored.operation.body, Body::Settlement(it) if it.action == SettlementAction::Expire);
        let expiries = first.state.lookups.iter().flatten().filter(is_expiry);
        expiries.for_each(|_| cluster.record_probe(Probe::Expiry));
        cluster.check_archive(first.shard, block, &first.state.blocks);
        let lookups = first.ids.iter().zip(first.state.lookups.clone());
        events.extend(lookups.map(|(&id, stored)| HistoryEvent::Lookup {
            min_block: block,
            id,
            stored,
        }));
        events.extend(first.state.blocks.iter().map(
            |&DecidedBlock { block, timestamp_micros, .. }| HistoryEvent::BlockTime {
                block,
                timestamp_micros,
            },
        ));
        shard_states.push(&first.state);
    }
    check_supply(&shard_states);
    let accounts = shard_states.iter().flat_map(|state| state.accounts.clone()).collect();
    events.extend(HistoryEvent::create_scan_events(block, block, accounts));
    events
}

/// Returns the blocks of each shard, which an audit has compared.
pub(crate) fn export_history(cluster: &mut Cluster) -> Vec<Vec<DecidedBlock>> {
    let (_, mut readers) = read_newest_block(cluster, &[]);
    readers.dedup_by_key(|reader| reader.shard);
    readers.into_iter().map(|reader| reader.state.blocks).collect()
}

fn read_newest_block(
    cluster: &mut Cluster,
    ids: &[PaymentId],
) -> (BlockNumber, Vec<ReplicaReader>) {
    let deadline = cluster.get_time() + AUDIT_TIMEOUT;
    loop {
        let block = cluster.get_last_cut_block();
        match read_replicas(cluster, block, ids) {
            Ok(readers) => return (block, readers),
            Err(error) => assert!(cluster.get_time() < deadline, "the audit timed out: {error}"),
        }
        cluster.wait_until_healthy();
    }
}

fn read_replicas(
    cluster: &mut Cluster,
    block: BlockNumber,
    ids: &[PaymentId],
) -> Result<Vec<ReplicaReader>, String> {
    let config = cluster.get_config();
    let shard_count = config.get_shard_count();
    let mut readers = Vec::new();
    for shard in shard_count.iter_shards() {
        let is_of_shard = |id: &PaymentId| shard_count.get_payment_shard(*id) == shard;
        readers.extend(config.get_placement(shard).replicas.iter().map(|&node| ReplicaReader {
            shard,
            node,
            ids: ids.iter().copied().filter(is_of_shard).collect(),
            next_query: Some(Query::PinBlock),
            state: ReplicaState::default(),
        }));
    }
    loop {
        let (active_readers, requests): (Vec<_>, Vec<_>) = (readers.iter_mut())
            .filter_map(|reader| {
                let (shard, query) = (reader.shard, reader.next_query.take()?);
                let request = Request::Query { shard, block: BlockSelector::Exactly(block), query };
                let node = reader.node;
                Some((reader, (node, request)))
            })
            .unzip();
        if requests.is_empty() {
            return Ok(readers);
        }
        for (reader, response) in active_readers.into_iter().zip(cluster.send_requests(requests)) {
            let Some(Response::Answer { answer, .. }) = response else {
                return Err(format!(
                    "node {} answered {response:?} for shard {}",
                    reader.node, reader.shard
                ));
            };
            reader.next_query = reader.record_answer(answer, block);
        }
    }
}

impl ReplicaReader {
    /// Returns the next query.
    fn record_answer(&mut self, answer: Answer, block: BlockNumber) -> Option<Query> {
        let state = &mut self.state;
        Some(match answer {
            Answer::Pinned => Query::Summarize,
            Answer::Summary(summary) => {
                state.summary = summary;
                Query::ScanAccounts { cursor: 0 }
            }
            Answer::AccountPage { accounts, next_cursor } => {
                state.accounts.extend(accounts);
                state.accounts.sort_by_key(|account| account.id);
                let export = Query::ExportPayments {
                    first_block: BlockNumber(1),
                    accounts: Vec::new(),
                    operation_limit: u32::MAX,
                };
                next_cursor.map_or(export, |cursor| Query::ScanAccounts { cursor })
            }
            Answer::ExportedBlocks { blocks, last_block } => {
                state.blocks.extend(blocks.into_iter().map(decode_block));
                if last_block < block {
                    Query::ExportPayments {
                        first_block: last_block + 1,
                        accounts: Vec::new(),
                        operation_limit: u32::MAX,
                    }
                } else {
                    self.create_lookup_query()
                }
            }
            Answer::Payments(lookups) => {
                state.lookups.extend(lookups);
                if state.lookups.len() < self.ids.len() {
                    return Some(self.create_lookup_query());
                }
                self.ids.iter().find(|id| id.is_settlement())?;
                return self.create_settlements_query();
            }
            Answer::Settlements(settlements) => {
                state.settlements.extend(settlements);
                return self.create_settlements_query();
            }
            Answer::Accounts(_)
            | Answer::BlockTime(_)
            | Answer::HistoryHash(_)
            | Answer::PaymentsWithHolds { .. } => {
                panic!("node {} answered a query that was not sent", self.node)
            }
        })
    }

    fn create_lookup_query(&self) -> Query {
        let ids = self.ids[self.state.lookups.len()..].iter().take(MAX_READ_KEY_COUNT);
        Query::FindPayments(ids.copied().collect())
    }

    fn create_settlements_query(&self) -> Option<Query> {
        let mut chunks =
            self.ids[self.state.settlements.len()..].chunks(MAX_SETTLEMENT_READ_ID_COUNT);
        // `check_settlement_lists` fails for a longer list.
        let limit = (MAX_READ_KEY_COUNT / MAX_SETTLEMENT_READ_ID_COUNT - 1) as u32;
        let range = SettlementRange { cursor: None, limit };
        chunks.next().map(|ids| Query::ReadSettlements(ids.to_vec(), range, None))
    }
}

fn decode_block(exported: ExportedBlock) -> DecidedBlock {
    exported.decode().expect("an exported block decodes")
}

/// The export must be in time order, and hold exactly what the lookups return.
fn check_export(ReplicaReader { shard, state, .. }: &ReplicaReader) {
    let is_ordered = |earlier: &DecidedBlock, later: &DecidedBlock| {
        earlier.block < later.block && earlier.timestamp_micros <= later.timestamp_micros
    };
    assert!(state.blocks.is_sorted_by(is_ordered), "the export of shard {shard} goes back in time");
    let list_operations = |decided: &DecidedBlock| -> Vec<_> {
        (0..decided.operations.len()).map(|index| decided.get_stored_operation(index)).collect()
    };
    let mut exported: Vec<_> = state.blocks.iter().flat_map(list_operations).collect();
    let mut found: Vec<_> = state.lookups.iter().flatten().cloned().collect();
    for list in [&mut exported, &mut found] {
        list.sort_by_key(|stored| stored.operation.id);
    }
    assert_eq!(exported, found, "the export and the lookups of shard {shard} differ");
}

/// A payment's list must have exactly the stored settlements that name it, in block order.
fn check_settlement_lists(ReplicaReader { ids, state, .. }: &ReplicaReader) {
    let mut expected_lists = BTreeMap::<_, Vec<_>>::new();
    for stored in state.lookups.iter().flatten() {
        if let Body::Settlement(settlement) = &stored.operation.body {
            expected_lists.entry(settlement.parent).or_default().push(stored);
        }
    }
    for ((id, payment), read) in ids.iter().zip(&state.lookups).zip(&state.settlements) {
        assert_eq!(read.as_ref().map(|it| &it.payment), payment.as_ref(), "payment {id}");
        let mut list = Vec::from_iter(read.iter().flat_map(|it| &it.settlements));
        assert!(
            list.is_sorted_by_key(|it| it.outcome.get_block()),
            "settlements of {id}: {list:?}"
        );
        list.sort_by_key(|stored| stored.operation.id);
        assert_eq!(list, expected_lists.remove(id).unwrap_or_default(), "settlements of {id}");
    }
}

fn check_supply(shard_states: &[&ReplicaState]) {
    let mut imbalances = BTreeMap::<AssetId, i128>::new();
    for state in shard_states {
        assert_eq!(state.summary.limit_violation_count, 0, "accounts outside their limits");
        for totals in &state.summary.assets {
            let supply = totals.minted as i128 - totals.burned as i128;
            *imbalances.entry(totals.asset).or_default() += totals.balance_sum - supply;
        }
    }
    imbalances.retain(|_, imbalance| *imbalance != 0);
    assert!(imbalances.is_empty(), "balances differ from minted minus burned by {imbalances:?}");
    let totals = shard_states.iter().flat_map(|state| &state.summary.assets);
    let (held_sum, remainder_sum) =
        totals.fold((0, 0), |sums, it| (sums.0 + it.held_sum, sums.1 + it.hold_remainder_sum));
    assert_eq!(held_sum, remainder_sum, "held amounts differ from the remainders of open holds");
}
