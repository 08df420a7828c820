//! One client connection: requests in with back-pressure, responses out with a bound.

use std::{mem, sync::Arc, time::Duration};

use mergeledger_node::ConnectionId;
use mergeledger_protocol::client::{
    Answer, Request, RequestFrame, RequestId, Response, ResponseFrame,
};
use mergeledger_protocol::{DecodeError, decode, decode_prefix};
use mergeledger_transport::{Connection, FrameReader, TransportError};
use mergeledger_types::Principal;
use tokio::sync::watch;

use crate::connection_table::ConnectionSlot;
use crate::input::{Input, InputSender};
use crate::send_queue::{QueueFull, SendQueue};

/// A client that leaves this many response bytes unread is disconnected.
const MAX_QUEUE_BYTES: usize = 256 << 20;

/// A request can be two bytes on the wire, so the frame size alone is a weak bound on memory.
const MAX_FRAME_REQUEST_COUNT: usize = 1 << 18;

/// How long a revoked certificate keeps a connection, so that its holder can read the rejection.
const REVOKED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The memory of a decoded request or of a response, without the lists that it owns.
const REQUEST_BYTES: usize = size_of::<(RequestId, Request)>();
const RESPONSE_BYTES: usize = size_of::<(RequestId, Response)>();
/// The encoding of a frame without responses.
const RESPONSE_HEADER_BYTES: usize = 64;

/// The driver's side of a connection. Dropping it closes the connection.
pub(crate) struct ClientHandle {
    pub principal: Principal,
    version: u16,
    responses: Arc<SendQueue<ResponseFrame>>,
    slot: ConnectionSlot,
    certificate_status: watch::Sender<CertificateStatus>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CertificateStatus {
    Unchecked,
    Valid,
    Revoked,
}

impl ClientHandle {
    /// No request is read before the first call.
    pub fn set_revoked(&self, is_revoked: bool) {
        let status = if is_revoked { CertificateStatus::Revoked } else { CertificateStatus::Valid };
        self.certificate_status.send_if_modified(|current| mem::replace(current, status) != status);
    }

    pub fn send_responses(&self, mut frame: ResponseFrame) -> Result<(), QueueFull> {
        frame.convert_to_version(self.version);
        if *self.certificate_status.borrow() == CertificateStatus::Valid {
            self.slot.record_use();
        }
        let (mut encoded_bytes, mut decoded_bytes) = (RESPONSE_HEADER_BYTES, 0);
        for (_, response) in &frame.responses {
            encoded_bytes += response.estimate_encoded_bytes();
            decoded_bytes += estimate_memory_bytes(response);
        }
        self.responses.push_frame(encoded_bytes, frame, false, || {
            Some(self.slot.charge_buffer(encoded_bytes + decoded_bytes))
        })
    }
}

/// A response waits in its decoded form, in which one byte on the wire can take a hundred.
fn estimate_memory_bytes(response: &Response) -> usize {
    let list_bytes = match response {
        Response::Executed { exceptions, .. } => size_of_val(&exceptions[..]),
        Response::Resolved { outcomes } | Response::Replayed { outcomes } => {
            size_of_val(&outcomes[..])
        }
        Response::Answer { answer, .. } => match answer {
            Answer::Accounts(accounts) => size_of_val(&accounts[..]),
            Answer::Payments(payments) | Answer::PaymentsWithHolds { payments, .. } => {
                size_of_val(&payments[..])
            }
            Answer::AccountPage { accounts, .. } => size_of_val(&accounts[..]),
            _ => 0,
        },
        Response::Config(config) => size_of_val(&**config) + size_of_val(&config.shards[..]),
        Response::Status(status) => size_of_val(&**status),
        _ => 0,
    };
    RESPONSE_BYTES + list_bytes
}

pub(crate) async fn serve_client(
    slot: ConnectionSlot,
    connection: Connection,
    inputs: &InputSender,
) {
    let Connection { principal, version, mut reader, mut writer, .. } = connection;
    let id = slot.id;
    let responses = SendQueue::new(MAX_QUEUE_BYTES);
    let (certificate_status, mut status) = watch::channel(CertificateStatus::Unchecked);
    let handle = ClientHandle {
        principal,
        version,
        responses: Arc::clone(&responses),
        slot: slot.clone(),
        certificate_status,
    };
    inputs.send_input(Input::ClientConnected(id, handle));
    let _notifier = DisconnectNotifier { id, inputs };
    let result = tokio::select! {
        result = read_requests(&slot, &mut reader, status.clone(), inputs) => result,
        error = responses.write_frames(&mut writer) => Err(error),
        () = wait_for_close(&mut status) => Ok(()),
    };
    tracing::debug!(connection = id, ?result, "client disconnected");
}

/// Tells the driver of a connection's end, also if that is an eviction.
struct DisconnectNotifier<'a> {
    id: ConnectionId,
    inputs: &'a InputSender,
}

impl Drop for DisconnectNotifier<'_> {
    fn drop(&mut self) {
        self.inputs.send_input(Input::ClientDisconnected(self.id));
    }
}

/// Returns when the handle is dropped, or `REVOKED_CONNECTION_TIMEOUT` after a revocation.
async fn wait_for_close(status: &mut watch::Receiver<CertificateStatus>) {
    if status.wait_for(|&status| status == CertificateStatus::Revoked).await.is_ok() {
        tokio::time::sleep(REVOKED_CONNECTION_TIMEOUT).await;
    }
}

async fn read_requests(
    slot: &ConnectionSlot,
    reader: &mut FrameReader,
    mut status: watch::Receiver<CertificateStatus>,
    inputs: &InputSender,
) -> Result<(), TransportError> {
    let id = slot.id;
    status.wait_for(|&status| status != CertificateStatus::Unchecked).await.ok();
    // Kept until the connection closes, so that they cover the rejections too.
    let mut revoked_permits = Vec::new();
    let mut try_allocate = |byte_count| {
        *status.borrow() == CertificateStatus::Valid
            || (inputs.try_reserve_revoked_bytes(byte_count))
                .map(|permit| revoked_permits.push(permit))
                .is_some()
    };
    while let Some(frame_bytes) = reader.read_length().await?
        && try_allocate(frame_bytes)
    {
        let _charge = slot.charge_buffer(frame_bytes);
        let bytes = reader.read_frame().await?.expect("the frame's length has arrived");
        let decoded_bytes = decode_request_count(&bytes).unwrap_or(0) * REQUEST_BYTES;
        if !try_allocate(decoded_bytes) {
            break;
        }
        let permit = inputs.reserve_client_bytes(frame_bytes + decoded_bytes).await;
        match decode_request_frame(&bytes) {
            Ok(frame) => inputs.send_input(Input::RequestFrame(id, frame, permit)),
            Err(error) => {
                tracing::warn!(connection = id, %error, "closing a client connection");
                break;
            }
        }
    }
    Ok(())
}

fn decode_request_frame(bytes: &[u8]) -> Result<RequestFrame, DecodeError> {
    decode_request_count(bytes)?;
    decode(bytes)
}

fn decode_request_count(mut bytes: &[u8]) -> Result<usize, DecodeError> {
    let request_count = decode_prefix(&mut bytes)?;
    if request_count > MAX_FRAME_REQUEST_COUNT {
        return Err(DecodeError::from_value(
            "request count of a frame",
            request_count,
            0..=MAX_FRAME_REQUEST_COUNT,
        ));
    }
    Ok(request_count)
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::encode;

    use super::*;

    #[test]
    fn request_count_is_limited() {
        let mut frame = RequestFrame {
            requests: vec![(0, Request::GetStatus); MAX_FRAME_REQUEST_COUNT],
            backlog_cost: 0,
            lineage: None,
        };
        assert!(decode_request_frame(&encode(&frame)).unwrap() == frame);
        frame.requests.push((0, Request::GetStatus));
        assert!(decode_request_frame(&encode(&frame)).is_err());
    }
}
