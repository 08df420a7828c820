//! Connections over loopback sockets.

use std::time::Duration;

use mergeledger_transport::{
    CertificateAuthority, Connection, Credentials, Endpoint, Purpose, TransportError,
};
use mergeledger_types::{ClusterId, NodeId, Principal, ProtocolVersions, Role};
use tokio::net::TcpListener;

const MAX_FRAME_BYTES: usize = 8 << 20;
const NODE: Principal = Principal::Node(NodeId(7));

type ConnectionResult = Result<Connection, TransportError>;

fn create_client_principal() -> Principal {
    Principal::Client { name: "wallet-1".to_owned(), role: Role::Pay }
}

fn create_authority(cluster_id: u128) -> CertificateAuthority {
    CertificateAuthority::generate(ClusterId(cluster_id)).unwrap()
}

fn create_endpoint(authority: &CertificateAuthority, principal: &Principal) -> Endpoint {
    Endpoint::new(
        &authority.issue_credentials(principal).unwrap(),
        ProtocolVersions::from_version(1),
        MAX_FRAME_BYTES,
    )
    .unwrap()
}

/// Returns the results of the dialling side and of the accepting side.
async fn connect_pair(
    dialer: &Endpoint,
    acceptor: &Endpoint,
    purpose: Purpose,
) -> (ConnectionResult, ConnectionResult) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let accept = async { acceptor.accept(listener.accept().await.unwrap().0).await };
    tokio::join!(dialer.connect(&address, purpose), accept)
}

#[tokio::test]
async fn frames_arrive_in_order_with_verified_principals() {
    let authority = create_authority(1);
    let client = create_endpoint(&authority, &create_client_principal());
    let node = create_endpoint(&authority, &NODE);
    let (dialed, accepted) = connect_pair(&client, &node, Purpose::Client).await;
    let (mut dialed, mut accepted) = (dialed.unwrap(), accepted.unwrap());
    assert_eq!(dialed.principal, NODE);
    assert_eq!(accepted.principal, create_client_principal());
    assert_eq!(accepted.purpose, Purpose::Client);

    let frames = [0, 1, 16_380, 16_384, MAX_FRAME_BYTES, 3]
        .map(|length| (0..length).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    let write_frames = async {
        for frame in &frames {
            dialed.writer.write_frame(frame).await.unwrap();
        }
        dialed.writer.write_frames(&frames).await.unwrap();
        drop(dialed);
    };
    let read_frames = async {
        for expected in frames.iter().chain(&frames) {
            assert!(accepted.reader.read_frame().await.unwrap().unwrap() == expected);
        }
        assert!(accepted.reader.read_frame().await.unwrap().is_none());
    };
    tokio::join!(write_frames, read_frames);
}

#[tokio::test]
async fn oversized_frame_is_rejected() {
    let authority = create_authority(1);
    let sender = create_endpoint(&authority, &NODE);
    let receiver = Endpoint::new(
        &authority.issue_credentials(&NODE).unwrap(),
        ProtocolVersions::from_version(1),
        100,
    )
    .unwrap();
    let (dialed, accepted) = connect_pair(&sender, &receiver, Purpose::Peer).await;
    let mut dialed = dialed.unwrap();
    dialed.writer.write_frame(&[0; 101]).await.unwrap();
    let result = accepted.unwrap().reader.read_frame().await;
    assert!(matches!(result, Err(TransportError::FrameTooLarge { frame_bytes: 101, .. })));
}

#[tokio::test]
async fn other_cluster_is_reported_on_both_sides() {
    let [first, second] = [1, 2].map(|id| create_endpoint(&create_authority(id), &NODE));
    let results = connect_pair(&first, &second, Purpose::Peer).await;
    assert!(matches!(results.0, Err(TransportError::OtherCluster)));
    assert!(matches!(results.1, Err(TransportError::OtherCluster)));
}

/// The issuer's name alone must not be enough.
#[tokio::test]
async fn certificate_of_another_authority_with_the_same_name_is_rejected() {
    let [authority, namesake] = [1, 1].map(create_authority);
    let node = create_endpoint(&authority, &NODE);
    let credentials = Credentials {
        authority_pem: authority.certificate_pem.clone(),
        ..namesake.issue_credentials(&NODE).unwrap()
    };
    let stranger =
        Endpoint::new(&credentials, ProtocolVersions::from_version(1), MAX_FRAME_BYTES).unwrap();
    assert!(connect_pair(&node, &stranger, Purpose::Peer).await.0.is_err());

    // In TLS 1.3 the dialler's handshake ends before its certificate is verified.
    let (dialed, accepted) = connect_pair(&stranger, &node, Purpose::Peer).await;
    assert!(accepted.is_err());
    assert!(dialed.unwrap().reader.read_frame().await.is_err());
}

#[test]
fn key_of_another_certificate_is_rejected() {
    let authority = create_authority(1);
    let [first, second] = [(); 2].map(|()| authority.issue_credentials(&NODE).unwrap());
    let credentials = Credentials { private_key_pem: second.private_key_pem, ..first };
    let result = Endpoint::new(&credentials, ProtocolVersions::from_version(1), MAX_FRAME_BYTES);
    assert!(matches!(result, Err(TransportError::InvalidCredentials(_))));
}

#[tokio::test]
async fn other_version_is_reported_on_both_sides() {
    let credentials = create_authority(1).issue_credentials(&NODE).unwrap();
    let [old, new] = [1, 2].map(|version| {
        Endpoint::new(&credentials, ProtocolVersions::from_version(version), 100).unwrap()
    });
    let results = connect_pair(&old, &new, Purpose::Peer).await;
    assert!(matches!(results.0, Err(TransportError::OtherVersion)));
    assert!(matches!(results.1, Err(TransportError::OtherVersion)));
}

#[tokio::test]
async fn client_certificate_cannot_act_as_node() {
    let authority = create_authority(1);
    let client = create_endpoint(&authority, &create_client_principal());
    let node = create_endpoint(&authority, &NODE);
    let (_, accepted) = connect_pair(&client, &node, Purpose::Peer).await;
    assert!(matches!(accepted, Err(TransportError::NotNode)));
    let (dialed, _) = connect_pair(&node, &client, Purpose::Client).await;
    assert!(dialed.is_err());
}

#[test]
fn credentials_round_trip_through_toml_and_debug_hides_key() {
    let credentials = create_authority(u128::MAX).issue_credentials(&NODE).unwrap();
    let decoded: Credentials = toml::from_str(&toml::to_string(&credentials).unwrap()).unwrap();
    assert_eq!(decoded, credentials);
    assert_eq!(decoded.get_principal().unwrap(), NODE);
    assert!(!format!("{credentials:?}").contains("PRIVATE KEY"));
}

#[tokio::test]
async fn large_frame_arrives_in_fragments_unless_it_is_a_request() {
    let credentials = create_authority(1).issue_credentials(&NODE).unwrap();
    let endpoint = Endpoint::new(&credentials, ProtocolVersions::from_version(1), 100).unwrap();
    let payloads = [100, 101, 200, 255].map(|length| Vec::from_iter(0..length));
    for purpose in [Purpose::Peer, Purpose::Client] {
        let (dialed, accepted) = connect_pair(&endpoint, &endpoint, purpose).await;
        let (mut dialed, mut accepted) = (dialed.unwrap(), accepted.unwrap());
        accepted.writer.write_frames(&payloads).await.unwrap();
        for expected in &payloads {
            assert_eq!(dialed.reader.read_frame().await.unwrap().unwrap(), expected);
        }
        dialed.writer.write_frame(&payloads[1]).await.unwrap();
        assert_eq!(accepted.reader.read_frame().await.is_ok(), purpose == Purpose::Peer);
    }
}

#[tokio::test]
async fn client_certificate_for_https_does_not_pass_as_a_node() {
    let authority = create_authority(1);
    let hosts = ["127.0.0.1".to_owned()];
    let credentials = authority.issue_credentials_for_hosts(&create_client_principal(), &hosts);
    let versions = ProtocolVersions::from_version(1);
    let gateway = Endpoint::new(&credentials.unwrap(), versions, MAX_FRAME_BYTES).unwrap();
    let node = create_endpoint(&authority, &NODE);
    assert!(connect_pair(&node, &gateway, Purpose::Client).await.0.is_err());
    assert!(connect_pair(&gateway, &node, Purpose::Peer).await.1.is_err());
    assert!(connect_pair(&gateway, &node, Purpose::Client).await.1.is_ok());
}

/// The first periodic verification succeeds, and only the expiry causes the second.
#[tokio::test]
async fn open_connection_ends_after_its_remote_certificate_has_expired() {
    let authority = create_authority(1);
    let credentials = authority.issue_credentials(&create_client_principal()).unwrap();
    let credentials = authority.renew_credentials(&credentials, Duration::from_secs(9)).unwrap();
    let client = Endpoint::new(&credentials, ProtocolVersions::from_version(1), MAX_FRAME_BYTES);
    let node = create_endpoint(&authority, &NODE);
    let (dialed, accepted) = connect_pair(&client.unwrap(), &node, Purpose::Client).await;
    let (mut dialed, mut accepted) = (dialed.unwrap(), accepted.unwrap());
    for is_valid in [true, false] {
        tokio::time::sleep(Duration::from_millis(5100)).await;
        dialed.writer.write_frame(b"frame").await.unwrap();
        assert_eq!(accepted.reader.read_frame().await.is_ok(), is_valid);
    }
}
