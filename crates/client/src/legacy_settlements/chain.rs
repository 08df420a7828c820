//! Reads the old settlements of transfers, and computes their payers and remainders.
//!
//! Any caller can choose the ID and the `reference` of a settlement for a transfer of its own. So a
//! record counts only if an earlier release accepted it, and it debits the payees of its parent.
//! The exception is a settlement, but no parent, that was imported into 0.5.0: see [`Scan::add_record`].

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::try_join;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::{
    AccountId, Action, ActorId, BlockNumber, Body, Leg, LegacyCheck, Outcome, ParentLeg,
    ParentState, PaymentId, PaymentSettlements, Scope, Settlement, SettlementAction,
    StoredOperation,
};

use super::encoding::{SettlementRecord, derive_settlement_id, hash_key};
use crate::ClientError;

/// A read ends at this many unused indices. Clients left no gap, and a replay of only some
/// settlements left a shorter one.
const MIN_LOOKAHEAD_COUNT: u32 = 4;
/// Imports by credentials with ranges count at this many indices after the last other record.
/// It bounds the cost of the records that the payee of one leg can forge.
const MAX_RANGED_INDEX_COUNT: u32 = 1024;
/// The chains of a query share their lookups up to this length. Longer ones are read one at a time.
const MAX_SHARED_RECORD_COUNT: usize = 8;
/// An answer ends with the list that reaches this many settlements.
const MAX_LISTED_RECORD_COUNT: usize = 1024;

pub(super) trait History {
    /// See [`StoredOperation::is_legacy`].
    fn get_end_block(&self) -> BlockNumber;

    /// The result has the actor and the rules of every record that was found before the call.
    async fn get_current_config(&self) -> Result<Arc<ClusterConfig>, ClientError>;

    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError>;
}

/// Each of `settlements` must have a `parent_state`, and an old committed transfer as its parent.
pub(super) async fn check_settlements(
    history: &impl History,
    settlements: Vec<Settlement>,
) -> Result<Vec<LegacyCheck>, ClientError> {
    let mut checks = Vec::from_iter(settlements.iter().map(|_| None));
    let mut parent_indices = BTreeMap::<_, Vec<_>>::new();
    for (index, settlement) in settlements.iter().enumerate() {
        parent_indices.entry(settlement.parent).or_default().push(index);
    }
    let parents = Vec::from_iter(parent_indices.keys().copied());
    let reads = start_reads(history, &parents).await?;
    for (read, indices) in reads.into_iter().zip(parent_indices.into_values()) {
        let chain = read.ok_or(ClientError::UnexpectedResponse)?.finish_read(history).await?;
        let state = chain.compute_state(u32::MAX);
        for index in indices {
            checks[index] = Some(chain.check_settlement(&settlements[index], &state));
        }
    }
    Ok(checks.into_iter().map(|check| check.expect("each settlement has a parent")).collect())
}

/// Returns the lists of a non-empty prefix of `payments`. `None` is not an old committed transfer.
pub(super) async fn list_settlements(
    history: &impl History,
    payments: &[PaymentId],
) -> Result<Vec<Option<PaymentSettlements>>, ClientError> {
    let (mut lists, mut record_count) = (Vec::new(), 0);
    for read in start_reads(history, payments).await? {
        let Some(read) = read else {
            lists.push(None);
            continue;
        };
        let chain = read.finish_read(history).await?;
        record_count += chain.settlements.len();
        lists.push(Some(PaymentSettlements {
            state: Some(chain.compute_state(u32::MAX)),
            payment: chain.payment,
            settlements: chain.settlements.into_values().collect(),
            next_cursor: None,
            needs_legacy_state: false,
        }));
        if record_count >= MAX_LISTED_RECORD_COUNT {
            break;
        }
    }
    Ok(lists)
}

/// Returns `None` for a transfer that cannot be a settlement, which then needs no lookup.
pub(super) fn decode_settlement(stored: &StoredOperation) -> Option<SettlementRecord> {
    SettlementRecord::decode_operation(&stored.operation).filter(SettlementRecord::has_key_hash)
}

pub(super) struct LegacyChain {
    payment: StoredOperation,
    /// For each leg, the account that a refund pays: its `from` or, for a capture, the first payer.
    payers: Vec<AccountId>,
    /// By index, which is the order of their outcomes. It includes the refused ones.
    settlements: BTreeMap<u32, StoredOperation>,
    /// The `key_hash` of each of `settlements` that has one, and its lowest index.
    key_indices: BTreeMap<u64, u32>,
}

impl LegacyChain {
    /// `list` has the old settlements of a committed transfer in the order of their indices, and may
    /// have passed the filter of a scope.
    pub fn from_list(list: PaymentSettlements) -> Self {
        let PaymentSettlements { mut payment, state, settlements, .. } = list;
        let parent_legs = state.map(|state| state.legs).unwrap_or_default();
        // Records select legs by index, so each hidden leg gets a placeholder.
        if let Body::Transfer { legs, .. } = &mut payment.operation.body {
            for (index, &ParentLeg { source, payer, asset, .. }) in
                parent_legs.iter().enumerate().filter(|it| *it.1 == ParentLeg::HIDDEN)
            {
                legs.insert(index, Leg { from: payer, to: source, amount: 0, asset });
            }
        }
        let payers = parent_legs.iter().map(|leg| leg.payer).collect();
        let mut chain =
            Self { payment, payers, settlements: BTreeMap::new(), key_indices: BTreeMap::new() };
        (0..).zip(settlements).for_each(|(index, stored)| chain.add_settlement(index, stored));
        chain
    }

    /// See [`crate::Client::find_legacy_settlements`].
    pub fn find_record(&self, settlement: &Settlement) -> Option<StoredOperation> {
        let index = *self.key_indices.get(&hash_key(settlement.key))?;
        let (stored, state) = (&self.settlements[&index], self.compute_state(index));
        let LegacyCheck::Repeat { outcome, .. } = self.check_settlement(settlement, &state) else {
            return Some(stored.clone());
        };
        let settlement = Settlement { parent_state: Some(state), ..settlement.clone() };
        let actual_legs = outcome.get_amount().map(|_| get_committed_legs(stored).into());
        let operation = settlement.into_operation();
        Some(StoredOperation { operation, outcome, actual_legs, ..stored.clone() })
    }

    /// `state` is the one after all old settlements.
    fn check_settlement(&self, settlement: &Settlement, state: &ParentState) -> LegacyCheck {
        let Some(&index) = self.key_indices.get(&hash_key(settlement.key)) else {
            let mut parent_state = settlement.parent_state.clone().expect("the parent was found");
            parent_state.apply_legacy_state(state);
            return LegacyCheck::New(parent_state);
        };
        let stored = &self.settlements[&index];
        let record = decode_settlement(stored).expect("a record with a key decodes");
        let remainders =
            Vec::from_iter(self.compute_state(index).legs.iter().map(|it| it.remainder));
        let pays_payers = record.legs.iter().all(|&(index, leg)| leg.to == self.payers[index]);
        if !record.matches_request(settlement, &remainders)
            || matches!(settlement.action, SettlementAction::Refund(_)) && !pays_payers
        {
            return LegacyCheck::Conflict;
        }
        // Like every settlement's, a commit has the amount of its first leg.
        let outcome = match stored.outcome {
            Outcome::Committed { block, .. } => {
                Outcome::Committed { block, amount: Some(record.legs[0].1.amount) }
            }
            refusal @ Outcome::Refused { .. } => refusal,
        };
        LegacyCheck::Repeat { id: stored.operation.id, outcome }
    }

    /// Returns the state before the settlement with `end_index`.
    fn compute_state(&self, end_index: u32) -> ParentState {
        let state = ParentState::from_record(&self.payment).ok().flatten();
        let mut state = state.expect("the payment is a committed transfer");
        let legs = get_committed_legs(&self.payment).iter().zip(&self.payers);
        state.legs = legs.map(|(&leg, &payer)| ParentLeg::new(leg, payer)).collect();
        for (_, stored) in self.settlements.range(..end_index) {
            let record = self.decode_own_settlement(stored);
            for (position, leg) in get_committed_legs(stored).iter().enumerate() {
                let parent_leg = match &record {
                    Some(record) => Some(&mut state.legs[record.legs[position].0]),
                    // A row that was replayed without its code and reference has moved money too.
                    None => {
                        state.legs.iter_mut().find(|it| it.source == leg.from && it.remainder > 0)
                    }
                };
                if let Some(parent_leg) = parent_leg {
                    parent_leg.remainder = parent_leg.remainder.saturating_sub(leg.amount);
                }
            }
        }
        state
    }

    /// Returns `None` unless `stored` names the payment, and debits the payees of the legs that it names.
    fn decode_own_settlement(&self, stored: &StoredOperation) -> Option<SettlementRecord> {
        let legs = get_committed_legs(&self.payment);
        SettlementRecord::decode_operation(&stored.operation)
            .filter(|record| record.payment == self.payment.operation.id)
            .filter(|record| record.debits_payees(legs))
    }

    /// Ignores a transfer or an imported record, unless it is a transfer from a payee of the payment.
    fn add_settlement(&mut self, index: u32, stored: StoredOperation) {
        let is_transfer = matches!(stored.operation.body, Body::Transfer { .. });
        let is_imported = stored.actor != ActorId::NONE;
        if (is_transfer || is_imported) && !is_transfer_from_payee(&stored, &self.payment) {
            return;
        }
        if let Some(record) = self.decode_own_settlement(&stored).filter(|it| it.has_key_hash()) {
            self.key_indices.entry(record.key_hash).or_insert(index);
        }
        self.settlements.insert(index, stored);
    }
}

/// The search for the records at the settlement IDs of one payment.
struct Scan {
    payment: StoredOperation,
    records: BTreeMap<u32, StoredOperation>,
    /// A record of a credential with ranges, or without transfers, is kept only at a lower index.
    ranged_end_index: u32,
    is_finished: bool,
}

impl Scan {
    fn new(payment: StoredOperation) -> Self {
        let ranged_end_index = MAX_RANGED_INDEX_COUNT;
        Self { payment, records: BTreeMap::new(), ranged_end_index, is_finished: false }
    }

    /// Release 0.5.0 counted a lost settlement that was imported after a restore, and replayed its key.
    /// Its scan passed every record, such as the cancel of a lost refusal, so this one does too. That is
    /// bounded unless the record's credential could debit every account.
    ///
    /// A record only affects the legs whose payees it debits. It was stored, so its credential could
    /// empty those accounts, and gains nothing from a forgery.
    fn add_record(&mut self, index: u32, stored: StoredOperation, import_scope: Option<&Scope>) {
        let is_bounded = import_scope
            .is_some_and(|scope| scope.has_ranges() || !scope.actions.contains(Action::Transfer));
        if !is_bounded {
            self.ranged_end_index = index.saturating_add(1 + MAX_RANGED_INDEX_COUNT);
        } else if index >= self.ranged_end_index {
            return;
        }
        self.records.insert(index, stored);
    }
}

/// A chain whose payers are known.
struct ChainRead {
    payers: Vec<AccountId>,
    scan: Scan,
}

impl ChainRead {
    async fn finish_read(mut self, history: &impl History) -> Result<LegacyChain, ClientError> {
        advance_scans(history, &mut [&mut self.scan], usize::MAX).await?;
        let (Self { payers, scan }, (settlements, key_indices)) = (self, Default::default());
        let mut chain = LegacyChain { payment: scan.payment, payers, settlements, key_indices };
        scan.records.into_iter().for_each(|(index, stored)| chain.add_settlement(index, stored));
        Ok(chain)
    }
}

/// `None` is not an old committed transfer.
async fn start_reads(
    history: &impl History,
    ids: &[PaymentId],
) -> Result<Vec<Option<ChainRead>>, ClientError> {
    let payments = find_legacy_records(history, ids).await?;
    let create_scan = |payment: &Option<StoredOperation>| {
        payment.clone().filter(|it| !get_committed_legs(it).is_empty()).map(Scan::new)
    };
    let mut scans = Vec::from_iter(payments.iter().map(create_scan));
    let (payers, ()) = try_join(
        read_payers(history, &payments),
        advance_scans(
            history,
            &mut Vec::from_iter(scans.iter_mut().flatten()),
            MAX_SHARED_RECORD_COUNT,
        ),
    )
    .await?;
    let create_read = |(payers, scan): (_, Option<_>)| Some(ChainRead { payers, scan: scan? });
    Ok(payers.into_iter().zip(scans).map(create_read).collect())
}

async fn find_legacy_records(
    history: &impl History,
    ids: &[PaymentId],
) -> Result<Vec<Option<StoredOperation>>, ClientError> {
    let records = history.find_operations(ids).await?.into_iter();
    Ok(records.map(|it| it.filter(|stored| stored.is_legacy(history.get_end_block()))).collect())
}

/// Like [`find_legacy_records`] for the IDs of settlements, but also finds those that may have been
/// imported. Only those have a scope.
async fn find_settlement_records(
    history: &impl History,
    ids: &[PaymentId],
) -> Result<Vec<Option<(StoredOperation, Option<Scope>)>>, ClientError> {
    let records = history.find_operations(ids).await?;
    let is_later = |stored: &StoredOperation| !stored.is_legacy(history.get_end_block());
    let mut config = None;
    if records.iter().flatten().any(is_later) {
        config = Some(history.get_current_config().await?);
    }
    let add_scope = |stored: StoredOperation| match &config {
        Some(config) if is_later(&stored) => {
            find_import_scope(&stored, config).map(|scope| (stored, Some(scope)))
        }
        _ => Some((stored, None)),
    };
    Ok(records.into_iter().map(|record| record.and_then(add_scope)).collect())
}

/// Returns the scope of the credential of `global` that submitted `stored` to release 0.5.0, if any.
fn find_import_scope(stored: &StoredOperation, config: &ClusterConfig) -> Option<Scope> {
    let scope = &config.audit_log.actors.find_actor(stored.actor)?.scope;
    let is_early = stored.outcome.get_block() < config.find_protocol_6_block();
    (is_early && scope.namespace.is_global()).then(|| scope.clone())
}

/// Returns whether `stored` is a transfer with a leg that debits a payee of `payment`.
fn is_transfer_from_payee(stored: &StoredOperation, payment: &StoredOperation) -> bool {
    let Body::Transfer { legs, .. } = &stored.operation.body else { return false };
    legs.iter().any(|leg| get_committed_legs(payment).iter().any(|it| it.to == leg.from))
}

/// Returns none unless `stored` is a committed transfer.
fn get_committed_legs(stored: &StoredOperation) -> &[Leg] {
    match (&stored.operation.body, stored.outcome.get_refusal()) {
        (Body::Transfer { legs, .. }, None) => legs,
        _ => &[],
    }
}

/// Follows each leg of `payments` back to a transfer that is not a settlement, for its payer.
///
/// An import may have put a parent into a later block than its settlement, so the order is not checked.
/// But a parent must have paid the settlement's whole amount to the account that it debits.
async fn read_payers(
    history: &impl History,
    payments: &[Option<StoredOperation>],
) -> Result<Vec<Vec<AccountId>>, ClientError> {
    // For each leg of a payment, its index and its payer in the oldest ancestor so far.
    let list_sources = |payment: &Option<_>| {
        let legs = payment.iter().flat_map(get_committed_legs);
        Vec::from_iter(legs.map(|leg| leg.from).enumerate())
    };
    let mut sources = Vec::from_iter(payments.iter().map(list_sources));
    let mut children = Vec::from_iter(
        (payments.iter().enumerate())
            .filter_map(|(index, payment)| Some((index, decode_settlement(payment.as_ref()?)?))),
    );
    while !children.is_empty() {
        let ids = Vec::from_iter(children.iter().map(|(_, record)| record.payment));
        let parents = find_legacy_records(history, &ids).await?;
        let follow_parent = |((index, record), parent): ((usize, SettlementRecord), Option<_>)| {
            let parent = parent.filter(|it| record.is_covered_by(get_committed_legs(it)))?;
            for source in &mut sources[index] {
                let leg_index = record.legs[source.0].0;
                *source = (leg_index, get_committed_legs(&parent)[leg_index].from);
            }
            Some((index, decode_settlement(&parent)?))
        };
        children = children.into_iter().zip(parents).filter_map(follow_parent).collect();
    }
    Ok(sources.into_iter().map(|legs| legs.into_iter().map(|source| source.1).collect()).collect())
}

/// Doubles the range of each scan until a lookup finds nothing, or it has over `max_record_count` records.
async fn advance_scans(
    history: &impl History,
    scans: &mut [&mut Scan],
    max_record_count: usize,
) -> Result<(), ClientError> {
    loop {
        let (mut ids, mut active_scans) = (Vec::new(), Vec::new());
        for scan in scans.iter_mut() {
            if !scan.is_finished && scan.records.len() <= max_record_count {
                let first = scan.records.keys().next_back().map_or(0, |index| index + 1);
                let indices = first..first + MIN_LOOKAHEAD_COUNT.max(scan.records.len() as u32);
                let payment = scan.payment.operation.id;
                ids.extend(indices.clone().map(|index| derive_settlement_id(payment, index)));
                active_scans.push((scan, indices));
            }
        }
        if ids.is_empty() {
            return Ok(());
        }
        let mut records = find_settlement_records(history, &ids).await?.into_iter();
        for (scan, indices) in active_scans {
            let previous_count = scan.records.len();
            for (index, record) in indices.zip(&mut records) {
                if let Some((stored, import_scope)) = record {
                    scan.add_record(index, stored, import_scope.as_ref());
                }
            }
            scan.is_finished = scan.records.len() == previous_count;
        }
    }
}
