//! The shard that holds the payments: sends one pass's demands, and matches the grants to them.

use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{AccountId, OperationTable, Refusal, RefusalReason, ShardId};
use serde::de::DeserializeOwned;

use crate::MAX_AGE;
use crate::combiner::{CombinedDemands, DeltaLink};
use crate::demand::{AccountOperation, encode_suffix};
use crate::inbox::Inbox;
use crate::message::{GrantRecord, Messages, Outbox};
use crate::options::ExecutionOptions;
use crate::priority::Tier;
use crate::renewal::RenewedPayments;
use crate::settlements::{has_planned_operation, mark_messages};
use crate::sort::sort_by_radix;
use crate::worklist::{DeferredQueue, Disposition, Position, Worklist};

/// An account operation on its way to the account's owner.
#[derive(Clone, Copy)]
pub struct AccountRequest {
    pub owner: ShardId,
    pub position: Position,
    pub account: AccountId,
}

pub struct Requester {
    pub demands: CombinedDemands,
    /// In the order in which they were sent.
    account_requests: Vec<AccountRequest>,
    /// Present in a pass of renewals, in which `demands` are still those of the first pass.
    pub renewed: Option<RenewedPayments>,
}

/// The payments that a pass leaves for the next one.
#[derive(Default)]
pub struct UndecidedPayments {
    /// In order of position.
    pub payments: Vec<UndecidedPayment>,
    pub link_count: usize,
}

pub struct UndecidedPayment {
    pub position: Position,
    pub links: Range<u32>,
    /// For the next pass.
    pub tier: Tier,
}

impl UndecidedPayments {
    #[inline]
    pub fn push_payment(&mut self, position: Position, links: Range<u32>, tier: Tier) {
        self.link_count += links.len();
        self.payments.push(UndecidedPayment { position, links, tier });
    }

    /// Ends the last pass: defers each payment, or refuses it at [`MAX_AGE`].
    pub fn defer_payments(
        self,
        worklist: Worklist,
        dispositions: &mut Vec<(Position, Disposition)>,
    ) {
        let contended =
            Disposition::Refused(Refusal { reason: RefusalReason::Contended, account: None });
        dispositions.extend(self.payments.iter().map(|&UndecidedPayment { position, .. }| {
            let is_expired = worklist.get_item(position).age == MAX_AGE;
            (position, if is_expired { contended } else { Disposition::Deferred })
        }));
    }
}

/// Returns the messages that precede those of step 0 in the block after that of `queue`.
pub fn encode_deferred_demands(queue: &DeferredQueue, options: ExecutionOptions) -> Outbox {
    let outbox = Outbox::from_messages(add_queue(&mut CombinedDemands::default(), queue, options));
    mark_messages(outbox, has_planned_operation(&queue.operations), options.shard_count)
}

/// Adds the first pass's demands for the payments of `queue`, and returns their messages.
fn add_queue(
    demands: &mut CombinedDemands,
    queue: &DeferredQueue,
    options: ExecutionOptions,
) -> Messages {
    let worklist = Worklist { queue, input: &OperationTable::default() };
    let payments = (0..worklist.get_length()).map(|position| (position, Tier::FIRST));
    demands.add_payments(worklist, payments, 2 * queue.operations.get_max_leg_count(), options)
}

impl Requester {
    /// Starts the first pass over the `admitted` positions, and returns its demand messages.
    pub fn start_first_pass(
        worklist: Worklist,
        admitted: &[Position],
        mut requests: Vec<AccountRequest>,
        options: ExecutionOptions,
    ) -> (Self, Outbox) {
        let payments = admitted.iter().map(|&position| (position, Tier::FIRST));
        let leg_count =
            worklist.queue.operations.get_max_leg_count() + worklist.input.get_max_leg_count();
        let mut demands = CombinedDemands::default();
        let messages = demands.add_payments(worklist, payments, 2 * leg_count, options);
        let get_operation = |request: &AccountRequest| {
            let item = worklist.get_item(request.position);
            let operation = item.get_other_body().and_then(AccountOperation::from_body);
            operation.expect("an account request names an account operation")
        };
        let outbox = append_account_operations(messages, &mut requests, get_operation, options);
        (Self { demands, account_requests: requests, renewed: None }, outbox)
    }

    /// Starts a later pass without renewals. Returns its messages, and the previous pass's demands.
    pub fn start_later_pass(
        &mut self,
        worklist: Worklist,
        undecided: &UndecidedPayments,
        options: ExecutionOptions,
    ) -> (Messages, CombinedDemands) {
        let payments = undecided.payments.iter().map(|payment| (payment.position, payment.tier));
        let mut demands = CombinedDemands::default();
        let messages = demands.add_payments(worklist, payments, undecided.link_count, options);
        self.account_requests = Vec::new();
        (messages, std::mem::replace(&mut self.demands, demands))
    }

    /// Adds the payments of `queue` to a first pass that was started without them.
    pub fn prepend_queue(&mut self, queue: &DeferredQueue, options: ExecutionOptions) {
        let queue_length = queue.ages.len() as Position;
        self.demands.links.iter_mut().for_each(|link| link.position += queue_length);
        add_queue(&mut self.demands, queue, options);
        self.account_requests.iter_mut().for_each(|request| request.position += queue_length);
    }

    /// Calls `visit` with each grant and its demand's index, and records the refused account
    /// operations in `dispositions`.
    pub fn visit_grants<G: DeserializeOwned>(
        &self,
        inbox: &Inbox,
        dispositions: &mut Vec<(Position, Disposition)>,
        mut visit: impl FnMut(u32, G) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        inbox.visit_records(|owner, record| match record {
            GrantRecord::Demand { entry_index, grant } => {
                visit(self.demands.layout.find_demand(owner, entry_index)?, grant)
            }
            GrantRecord::AccountRefusal { operation_index, reason } => {
                let (position, account) = self.find_account_request(owner, operation_index)?;
                let refusal = Refusal { reason, account: Some(account) };
                dispositions.push((position, Disposition::Refused(refusal)));
                Ok(())
            }
        })
    }

    fn find_account_request(
        &self,
        owner: ShardId,
        operation_index: u32,
    ) -> Result<(Position, AccountId), DecodeError> {
        let first_index = self.account_requests.partition_point(|request| request.owner < owner);
        match self.account_requests.get(first_index + operation_index as usize) {
            Some(request) if request.owner == owner => Ok((request.position, request.account)),
            _ => {
                let end_index =
                    self.account_requests.partition_point(|request| request.owner <= owner);
                Err(DecodeError::from_value(
                    "account operation index",
                    operation_index,
                    0..end_index - first_index,
                ))
            }
        }
    }

    /// Returns the links of each payment with a demand index for which `is_marked` holds.
    pub fn collect_marked_payments(&self, is_marked: impl Fn(u32) -> bool) -> Vec<Range<u32>> {
        let is_marked = |link: &DeltaLink| is_marked(link.demand_index);
        let mut payments = Vec::new();
        for range in self.demands.iter_link_ranges() {
            let (links, mut end) = (&self.demands.links[..range.end], range.start);
            while let Some(index) = links[end..].iter().position(is_marked).map(|index| end + index)
            {
                let is_same_payment = |link: &&DeltaLink| link.position == links[index].position;
                let earlier_count =
                    links[end..index].iter().rev().take_while(is_same_payment).count();
                end = index + links[index..].iter().take_while(is_same_payment).count();
                payments.push((index - earlier_count) as u32..end as u32);
            }
        }
        payments
    }
}

/// Sorts `requests` by owner, and appends the operation of each to its owner's message.
fn append_account_operations(
    messages: Messages,
    requests: &mut Vec<AccountRequest>,
    get_operation: impl Fn(&AccountRequest) -> AccountOperation,
    options: ExecutionOptions,
) -> Outbox {
    const TYPICAL_OPERATION_BYTES: usize = 16;
    if requests.is_empty() {
        return Outbox::from_messages(messages);
    }
    sort_by_radix(requests, options.shard_count.0.into(), |request| request.owner.0.into());
    let mut unsent = requests.iter().peekable();
    let write_suffix = |owner, _, output: &mut Vec<u8>| {
        let requests = std::iter::from_fn(|| unsent.next_if(|request| request.owner == owner));
        encode_suffix(requests.map(&get_operation), output);
    };
    let expected_bytes = requests.len() * TYPICAL_OPERATION_BYTES;
    Outbox::from_messages(messages.append_suffixes(expected_bytes, write_suffix))
}
