//! A caller of one node's binary protocol, without the checks, retries and failover of the client.

use mergeledger_client::Profile;
use mergeledger_protocol::client::{
    BlockSelector, Query, Rejection, Request, RequestFrame, Response, ResponseFrame,
};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS, decode, encode};
use mergeledger_transport::{Connection, Endpoint, Purpose};
use mergeledger_types::{BlockNumber, ShardId};
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster};

pub struct RawConnection(Connection);

pub fn create_query(min_block: BlockNumber, query: Query) -> Request {
    Request::Query { shard: ShardId(0), block: BlockSelector::AtLeast(min_block), query }
}

impl RawConnection {
    /// Uses the profile `name`. `node_index` starts at 0.
    pub async fn open(cluster: &TestCluster, name: &str, node_index: usize) -> Self {
        let profile = Profile::load(cluster.get_directory().join(format!("{name}.toml"))).unwrap();
        let endpoint = Endpoint::new(&profile.credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES);
        let address = &profile.seed_addresses[node_index];
        Self(endpoint.unwrap().connect(address, Purpose::Client).await.unwrap())
    }

    pub async fn send_requests(&mut self, requests: impl IntoIterator<Item = Request>) {
        let frame = RequestFrame { requests: (0..).zip(requests).collect(), ..Default::default() };
        self.0.writer.write_frame(&encode(&frame)).await.unwrap();
    }

    /// Returns fewer than `count` if the node closes the connection.
    pub async fn read_responses(&mut self, count: usize) -> Vec<Response> {
        let mut responses = Vec::new();
        while responses.len() < count
            && let Ok(Some(bytes)) = timeout(TIMEOUT, self.0.reader.read_frame()).await.unwrap()
        {
            let frame: ResponseFrame = decode(&bytes).unwrap();
            responses.extend(frame.responses.into_iter().map(|(_, response)| response));
        }
        responses
    }

    /// Repeats `request` while the node is unavailable or overloaded.
    pub async fn run_request(&mut self, request: Request) -> Response {
        let repeat_request = async {
            loop {
                self.send_requests([request.clone()]).await;
                match self.read_responses(1).await.remove(0) {
                    Response::Rejected(Rejection::Unavailable | Rejection::Overloaded) => {
                        tokio::time::sleep(TIMEOUT / 1000).await
                    }
                    response => return response,
                }
            }
        };
        timeout(TIMEOUT, repeat_request).await.unwrap()
    }
}
