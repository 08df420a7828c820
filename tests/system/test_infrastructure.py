"""Proxies, HTTP/2 clients, S3 servers and signals, all with their defaults."""

import json
import os
import signal
import ssl
import threading
import time
import tomllib
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mergeledger import Client, Leg, Transfer

from harness.checks import check_promise, format_result, require_condition
from harness.cluster import OVERDRAFT_FLOOR
from harness.https_gateways import run_curl, start_https_gateway
from harness.indexers import Indexer, wait_for_index
from harness.local_cluster import start_local_cluster
from harness.programs import allocate_port, run_command, run_program
from harness.proxies import start_haproxy, start_nginx
from harness.s3_server import S3Server

PAYMENT = {"from": 7, "to": 8, "amount": 1, "asset": 1}
# Posts four files on one connection, and prints the commits of each.
NODE_JS_CLIENT = """
const [url, token] = process.argv.slice(1);
const session = require("http2").connect(url);
const headers = { ":method": "POST", ":path": "/v1/operations", authorization: `Bearer ${token}` };
Promise.all([0, 1, 2, 3].map(async (batch) => {
    const stream = require("fs").createReadStream(`${batch}.json`).pipe(session.request(headers));
    const { results } = await require("stream/consumers").json(stream);
    console.log(results.filter((result) => result.status === "committed").length);
})).finally(() => session.close());
"""


def start_ledger():
    cluster = start_local_cluster("--nodes", 1, "--shards", 6)
    cluster.create_accounts(7, 8, floor=OVERDRAFT_FLOOR)
    cluster.issue_server_certificate("gateway")
    return cluster


def test_http_2_is_served_with_tls_and_by_prior_knowledge():
    cluster, port = start_ledger(), allocate_port()
    start_https_gateway(cluster, port)
    https_url = f"https://127.0.0.1:{port}"
    for url, option, version in [
        (https_url, "--http2", "2"),
        (https_url, "--http1.1", "1.1"),
        (cluster.get_url(1), "--http2-prior-knowledge", "2"),
    ]:
        body = json.dumps({"id": str(uuid.uuid4()), **PAYMENT})
        options = (option, "--data", body, "--write-out", " %{http_code} %{http_version}")
        reply = run_curl(cluster, *options, f"{url}/v1/payments")
        check_promise(reply.endswith(f" 201 {version}"), f"{url} with {option}: {reply}")


def test_one_http_2_connection_carries_thousands_of_concurrent_requests():
    cluster = start_ledger()
    Path("payment.json").write_text(json.dumps({"id": "order", **PAYMENT}))
    options = ("-n", 20_000, "-c", 1, "-m", 5000, "-d", "payment.json")
    header = f"Authorization: Bearer {cluster.token}"
    output = run_program("h2load", *options, "-H", header, f"{cluster.get_url(1)}/v1/payments")
    check_promise("status codes: 20000 2xx" in output.stdout, format_result(output))
    balance = cluster.fetch_json("/v1/accounts/8")["balance"]
    check_promise(balance == "1", f"20,000 requests with one ID paid {balance}")


def test_http_2_client_of_node_js_exceeds_the_windows_of_both_sides():
    cluster = start_ledger()
    for batch in range(4):
        operations = [
            {"id": f"{batch}-{index}", "type": "transfer", **PAYMENT} for index in range(20_000)
        ]
        Path(f"{batch}.json").write_text(json.dumps({"operations": operations}))
    output = run_program("node", "--eval", NODE_JS_CLIENT, cluster.get_url(1), cluster.token)
    check_promise(output.stdout.split() == ["20000"] * 4, format_result(output))


def test_nginx_reaches_an_https_gateway():
    cluster, port = start_ledger(), allocate_port()
    start_https_gateway(cluster, port)
    start_nginx(cluster, f"https://127.0.0.1:{port}")
    status, reply = cluster.send_request("/v1/payments", PAYMENT, node="proxy", key="order")
    check_promise(status == 201, f"got {status} {reply}")


def test_python_client_stays_within_the_limits_of_nginx():
    cluster = start_ledger()
    start_nginx(cluster, cluster.get_url(1))
    client = Client(cluster.get_url("proxy"), cluster.token)
    results = client.submit_batch(Transfer([Leg(7, 8, 1, 1)]) for _ in range(30_000))
    statuses = Counter(result.status for result in results)
    check_promise(statuses == {"committed": 30_000}, f"the statuses are {statuses}")
    accounts = client.get_accounts([*range(10**9, 10**9 + 1000), 8])
    check_promise(accounts[-1].balance == 30_000, f"account 8 is {accounts[-1]}")
    payments = client.get_payments([result.id for result in results])
    check_promise(all(payments), "a committed payment is missing")


@pytest.mark.resources(seconds=70)
def test_rolling_restart_behind_haproxy_fails_no_request():
    cluster, stop_event = start_ledger(), threading.Event()
    ports = [allocate_port(), allocate_port()]
    gateways = {port: start_https_gateway(cluster, port) for port in ports}
    start_haproxy(cluster, ports)

    def send_payments():
        statuses = Counter()
        while not stop_event.is_set():
            key = str(uuid.uuid4())
            statuses[cluster.send_request("/v1/payments", PAYMENT, node="proxy", key=key)[0]] += 1
        return statuses

    with ThreadPoolExecutor(20) as executor:
        futures = [executor.submit(send_payments) for _ in range(20)]
        try:
            for port in ports * 2:
                # HAProxy uses a restarted gateway after two checks, which are 2 s apart.
                time.sleep(6)
                gateways[port].terminate()
                gateways[port].wait()
                gateways[port] = start_https_gateway(cluster, port)
        finally:
            stop_event.set()
    statuses = sum((future.result() for future in futures), Counter())
    check_promise(set(statuses) == {201}, f"the statuses were {dict(statuses)}")


def test_servers_outlive_sighup():
    cluster = start_ledger()
    processes = [cluster.start_gateway(), Indexer(cluster).process]
    wait_for_index(cluster)
    cluster.signal_nodes(signal.SIGHUP, 1)
    for process in processes:
        process.send_signal(signal.SIGHUP)
    time.sleep(1)
    exit_codes = [process.poll() for process in processes]
    check_promise(exit_codes == [None, None], f"the gateway and the indexer exited: {exit_codes}")
    check_promise(cluster.try_commit("gateway"), "the node has stopped")


def test_compressed_body_gets_an_error_that_names_its_header():
    cluster = start_ledger()
    options = ("--header", "Content-Encoding: gzip", "--data", "\x1f\x8b")
    problem = json.loads(run_curl(cluster, *options, f"{cluster.get_url(1)}/v1/payments"))
    check_promise(problem["status"] == 415 and "Content-Encoding" in problem["detail"], problem)


@pytest.mark.resources(seconds=40)
def test_s3_server_with_a_private_authority_and_without_bulk_deletion_keeps_an_archive():
    issuer = start_ledger()
    credentials = tomllib.loads(issuer.get_profile("gateway").read_text())["credentials"]
    Path("s3.pem").write_text(credentials["certificate_pem"] + credentials["private_key_pem"])
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain("s3.pem")
    server = S3Server(tls_context)
    os.environ["AWS_CA_BUNDLE"] = str(issuer.directory / "authority.pem")
    options = ("--nodes", 1, "--shards", 1, "--archive", server.archive_url)
    cluster = start_local_cluster(*options, name="archived")
    cluster.create_accounts(8)
    for _ in range(15):
        cluster.run_command("mint", "--to", 8, "--amount", 1)
        cluster.run_command("backup", "create")
    points = [key for key in server.objects.copy() if "/backup/points/" in key]
    require_condition(points, f"no restore point among {list(server.objects)[:9]}")
    check_promise(len(points) < 15, f"no restore point was deleted: {points}")

    os.environ["AWS_CA_BUNDLE"] = "missing.pem"
    result = run_command("backup", "list", "--archive", server.archive_url, check=False)
    check_promise("AWS_CA_BUNDLE missing.pem" in result.stderr, format_result(result))
