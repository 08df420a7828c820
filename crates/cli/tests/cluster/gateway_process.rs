//! `mergeledger gateway` as a separate process.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::{thread, time::Duration};

use mergeledger_client::Profile;
use mergeledger_transport::create_https_connector;
use mergeledger_types::NodeId;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, wait_until};
use crate::http_client::HttpClient;

pub struct GatewayProcess {
    pub process: BackgroundProcess,
    address: String,
    pub http: HttpClient,
}

impl GatewayProcess {
    pub fn start(cluster: &TestCluster, arguments: &str) -> Self {
        let log_path = cluster.get_directory().join("gateway.log");
        let mut command =
            cluster.create_command(&format!("gateway --json --listen 127.0.0.1:0 {arguments}"));
        command.env_remove("MERGELEDGER_LOG").stderr(File::create(&log_path).unwrap());
        let process = BackgroundProcess::spawn(&mut command);
        let find_address = || {
            fs::read_to_string(&log_path).unwrap().lines().find_map(|line| {
                let event: Value = serde_json::from_str(line).ok()?;
                Some(event["fields"]["address"].as_str()?.to_owned())
            })
        };
        wait_until("the gateway listens", || find_address().is_some());
        let (address, mut http) = (find_address().unwrap(), HttpClient::new(cluster, 0));
        http.url = format!("http://{address}");
        Self { process, address, http }
    }

    fn get_text(&self, path: &str) -> String {
        let stream = self.http.send_bytes(&format!("GET {path} HTTP/1.0\r\n\r\n"));
        std::io::read_to_string(stream).unwrap()
    }

    fn wait_for_status(&self, path: &str, status: u16) {
        let expected = format!("HTTP/1.0 {status}");
        wait_until(&format!("{path} is {status}"), || self.get_text(path).starts_with(&expected));
    }
}

#[test]
fn gateway_enforces_roles_and_counts_requests() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    cluster.import_accounts([(1, 100), (2, 0)]);
    let gateway = GatewayProcess::start(&cluster, "");
    let token = cluster.run_json("token create --name shop --role pay")["token"].take();
    let http = gateway.http.with_token(token.as_str().unwrap());
    let payment = json!({"from": 1, "to": 2, "amount": 5, "asset": 1});
    http.send_request("POST /v1/payments", Some("a"), payment).expect_status(201);
    let account = json!({"id": 3, "asset": 1});
    http.send_request("POST /v1/accounts", Some("creation"), account).expect_status(201);
    let mint = json!({"type": "mint", "to": 2, "amount": 5, "asset": 1});
    http.send_request("POST /v1/payments", Some("b"), mint).assert_problem(403, "forbidden");
    http.with_token("wrong").get_path("/v1/assets").assert_problem(401, "invalid_token");
    assert_eq!(HttpClient::new(&cluster, 0).get_balance(2), 5);
    let metrics = gateway.get_text("/metrics");
    for expected in [
        "requests_total{status=\"201\"} 2",
        "requests_total{status=\"403\"} 1",
        "request_duration_seconds_count 4",
        "authentications_total{result=\"accepted\"} 3",
        "authentications_total{result=\"invalid_token\"} 1",
    ] {
        assert!(metrics.contains(&format!("\nmergeledger_http_{expected}\n")), "{metrics}");
    }
}

#[test]
fn payment_outlasts_a_token_check_of_six_seconds() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    cluster.run_json("account create 1 --asset 1");
    let gateway = GatewayProcess::start(&cluster, "--timeout 100s");
    gateway.wait_for_status("/readyz", 200);
    cluster.signal_node(NodeId(1), Signal::STOP);
    thread::sleep(mergeledger_gateway::limits::TOKEN_LEASE);
    let mint = json!({"id": "a", "type": "mint", "to": 1, "amount": 5, "asset": 1});
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(6));
            cluster.signal_node(NodeId(1), Signal::CONT);
        });
        gateway.http.send_request("POST /v1/payments", None, mint).expect_status(201);
    });
}

#[test]
fn gateway_is_ready_only_while_its_cluster_serves() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    cluster.run_json("local stop --directory .");
    let gateway = GatewayProcess::start(&cluster, "");
    for _ in 0..2 {
        gateway.wait_for_status("/readyz", 503);
        gateway.wait_for_status("/livez", 200);
        gateway.http.get_path("/v1/assets").assert_problem(503, "unavailable");
        cluster.restart_nodes();
        gateway.wait_for_status("/readyz", 200);
        gateway.http.get_path("/v1/assets").expect_status(200);
        cluster.run_json("local stop --directory .");
    }
}

#[test]
fn stopping_gateway_answers_the_request_in_progress() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    let GatewayProcess { process, address, http } = GatewayProcess::start(&cluster, "");
    // Leaves an idle connection.
    http.get_path("/v1/assets").expect_status(200);
    let body = r#"{"operations": [{"id": "a", "type": "cancel"}]}"#;
    let mut stream = http.send_bytes(&format!(
        "POST /v1/operations HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\
         Expect: 100-continue\r\n\r\n",
        http.token,
        body.len()
    ));
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    process.send_signal(Signal::TERM);
    wait_until("the listener is closed", || TcpStream::connect(&address).is_err());
    stream.write_all(body.as_bytes()).unwrap();
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && response.contains("\"block\""), "{response}");
    assert!(process.wait_for_output().status.success());
    let log = fs::read_to_string(cluster.get_directory().join("gateway.log")).unwrap();
    assert!(!log.contains("drain_timeout"), "{log}");
}

#[tokio::test]
async fn gateway_serves_https_from_its_profile_or_from_pem_files() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    cluster
        .run_json("certificate issue --name edge --role admin --host edge.test --host 127.0.0.1");
    let credentials = Profile::load(cluster.get_directory().join("edge.toml")).unwrap().credentials;
    let chain = format!("{}{}", credentials.certificate_pem, credentials.authority_pem);
    fs::write(cluster.get_directory().join("chain.pem"), chain).unwrap();
    fs::write(cluster.get_directory().join("key.pem"), &credentials.private_key_pem).unwrap();
    let connector = create_https_connector(&credentials).unwrap();
    for arguments in ["--profile edge.toml", "--tls-certificate chain.pem --tls-key key.pem"] {
        let gateway = GatewayProcess::start(&cluster, arguments);
        let connect_stream = async |server_name: &'static str| {
            let socket = tokio::net::TcpStream::connect(&gateway.address).await.unwrap();
            connector.connect(server_name.try_into().unwrap(), socket).await
        };
        assert!(connect_stream("node.mergeledger.invalid").await.is_err());
        let (mut stream, token) = (connect_stream("edge.test").await.unwrap(), &gateway.http.token);
        let request = format!("GET /v1/assets HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.0 200"), "{response}");
    }
    for (arguments, expected) in [
        ("gateway --listen 127.0.0.1:0 --profile pay.toml", "needs the role admin"),
        ("gateway --listen 0.0.0.0:0", "needs HTTPS"),
        ("gateway --listen 127.0.0.1:0 --tls-certificate chain.pem --tls-key no.pem", "no.pem"),
        ("certificate issue --name a --role pay --host edge.test", "needs --role admin"),
        ("certificate issue --name a --role admin --host NODE.mergeledger.invalid", "host must"),
        ("certificate issue --name a --role admin --host *.mergeledger.invalid", "host must"),
    ] {
        let output = cluster.run_command(arguments);
        assert!(!output.status.success() && get_stderr(&output).contains(expected), "{output:?}");
    }
}
