//! Valid operations and requests, from which the seeds are encoded.

use mergeledger_protocol::batch::encode_batches;
use mergeledger_protocol::client::{BlockSelector, Query, Request};
use mergeledger_protocol::config::{AdminCommand, NodeRecord, TokenRecord};
use mergeledger_types::*;

pub const ASSET: AssetId = AssetId(1);
pub const SHARD_COUNT: ShardCount = ShardCount(2);

fn create_leg(from: u64, to: u64, amount: u64) -> Leg {
    Leg { from: AccountId(from), to: AccountId(to), amount, asset: ASSET }
}

/// Returns operations of every kind on accounts 0 to 3, with IDs from `first_id` on.
pub fn create_operations(first_id: u128) -> Vec<Operation> {
    let mut bodies = Vec::new();
    for index in 0..4 {
        let (account, asset) = (AccountId(index), ASSET);
        let amount = if index == 3 { MAX_AMOUNT } else { 100 };
        let change = SupplyChange {
            account,
            amount,
            asset,
            code: 1,
            reference: 2,
            memo: Default::default(),
        };
        let legs = [create_leg(index, index ^ 1, amount), create_leg(index ^ 2, index, 70)];
        let patch = LimitsPatch { floor: Some(-5), ..LimitsPatch::default() };
        bodies.extend([
            Body::CreateAccount { account, asset, limits: Limits::default(), reference: 0 },
            Body::Mint(change.clone()),
            legs[1].into(),
            Body::Transfer { legs: legs.into(), code: 1, reference: 2, memo: Default::default() },
            Body::Burn(SupplyChange { amount: 1, ..change }),
            Body::UpdateAccount { account, patch },
            Body::Cancel,
        ]);
    }
    let expiries = [Expiry::AfterSeconds(1), Expiry::AfterSeconds(900), Expiry::AtMillis(1 << 41)];
    bodies.extend(expiries.map(|expiry| Body::Hold(Hold::new(AccountId(0), 5, ASSET, expiry))));
    let create_operation = |(id, body)| Operation { id: PaymentId(id), body };
    let mut operations = Vec::from_iter((first_id..).zip(bodies).map(create_operation));
    // Their parents are those of the calls with an earlier `first_id`.
    operations.extend((0..operations.len() as u128).map(|parent| {
        let action = match parent % 3 {
            0 => SettlementAction::create_refund(None),
            1 => SettlementAction::Void,
            _ => SettlementAction::create_capture(AccountId(2), Some(2)),
        };
        Settlement::new(PaymentId(parent), PaymentId(first_id), action).into_operation()
    }));
    operations
}

pub fn select_operations(operations: &[Operation], shard: ShardId) -> OperationTable {
    let is_selected = |operation: &&Operation| SHARD_COUNT.get_payment_shard(operation.id) == shard;
    operations.iter().filter(is_selected).cloned().collect()
}

pub fn encode_operations(operations: &OperationTable) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_batches(operations, &mut bytes);
    bytes
}

/// Returns one request for each shard that owns one of `operations`.
pub fn create_submissions(operations: &[Operation]) -> Vec<Request> {
    let create_request = |shard| {
        let batch = encode_operations(&select_operations(operations, shard));
        (!batch.is_empty()).then(|| Request::Submit { shard, batch: batch.into() })
    };
    SHARD_COUNT.iter_shards().filter_map(create_request).collect()
}

pub fn create_asset_request() -> Request {
    Request::Administer(AdminCommand::CreateAsset { id: ASSET, code: "USD".into(), scale: 2 })
}

/// Returns a request of every kind except `Submit`.
pub fn create_requests() -> Vec<Request> {
    let queries = [
        Query::ReadAccounts((0..5).map(AccountId).collect()),
        Query::FindPayments((0..5).map(PaymentId).collect()),
        Query::ReadSettlements((0..32).map(PaymentId).collect(), SettlementRange::ALL, None),
        Query::PinBlock,
        Query::ScanAccounts { cursor: 0 },
        Query::Summarize,
        Query::ExportPayments {
            first_block: BlockNumber(1),
            accounts: vec![AccountId(1)],
            operation_limit: u32::MAX,
        },
    ];
    let record = NodeRecord { id: NodeId(4), row: 0, address: "d".into(), accepts_replicas: true };
    let token =
        TokenRecord { name: "a".into(), role: Role::Pay, secret_hash: [0; 32], scope: None };
    let commands = [
        AdminCommand::CreateToken(token),
        AdminCommand::RevokeToken { name: "a".into() },
        AdminCommand::RevokeCertificate { name: "a".into() },
        AdminCommand::AddNode(record),
        AdminCommand::RemoveNode(NodeId(4)),
        AdminCommand::DeclareNodeLost(NodeId(4)),
    ];
    let mut requests = vec![Request::GetCurrentBlock, Request::GetConfig, Request::GetStatus];
    for block in [BlockSelector::AtLeast(BlockNumber(0)), BlockSelector::Exactly(BlockNumber(3))] {
        let create_request = |query| Request::Query { shard: ShardId(0), block, query };
        requests.extend(queries.clone().map(create_request));
    }
    requests.push(create_asset_request());
    requests.extend(commands.map(Request::Administer));
    requests
}
