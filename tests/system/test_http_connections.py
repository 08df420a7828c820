"""Valid but unusual use of HTTP, and HTTP/2 on slow links. Needs `go`, `node` and `h2load`."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import relay
from harness.checks import check_promise, format_result, require_condition, wait_until
from harness.http2 import FrameType, Http2Connection
from harness.https_gateways import start_https_gateway
from harness.network import limit_reply_bandwidth
from harness.operations import build_transfer
from harness.programs import (
    SOURCE_DIRECTORY,
    allocate_port,
    read_log,
    resolve_path,
    run_program,
    start_program,
)
from harness.small_ledger import start_small_ledger

pytestmark = pytest.mark.resources(seconds=30, core_share=0.125)

CALLER_GROUP = 2000
# `sendRequest` counts each request's status or error. `writeBody` gets the stream and a payment.
NODE_JS_PRELUDE = """
const [url, token] = process.argv.slice(1);
const options = { maxSessionMemory: 1000, maxSendHeaderBlockLength: 1 << 20 };
const session = require("http2").connect(url, options).on("error", () => {});
const counts = {};
function sendRequest(headers, writeBody) {
    const stream = session.request({ authorization: `Bearer ${token}`, ...headers }).resume();
    let result = "no reply";
    stream.on("response", (reply) => (result = reply[":status"]));
    stream.on("error", (error) => (result = error.code));
    writeBody(stream, JSON.stringify({ from: 7, to: 8, amount: 1, asset: 1 }));
    return new Promise((resolve) => stream.on("close", resolve))
        .then(() => (counts[result] = (counts[result] ?? 0) + 1));
}
function sendPayments(length, writeBody, headers) {
    const route = { ":method": "POST", ":path": "/v1/payments", ...headers };
    return Promise.all(Array.from({ length }, (_, index) =>
        sendRequest({ ...route, "idempotency-key": `order-${index}` }, writeBody)));
}
session.once("remoteSettings", async () => {
    await sendRequests();
    console.log(JSON.stringify(counts));
    session.destroy();
});
"""
# Both programs get the URL, the token and the authority's file.
GO_TEMPLATE = """package main

import ("crypto/x509"; "fmt"; "os"; %s)

func main() {
    authority, _ := os.ReadFile(os.Args[3])
    roots := x509.NewCertPool()
    roots.AppendCertsFromPEM(authority)
    %s
}
"""
GO_LARGE_BATCH = """
    config := mergeledger.Config{URLs: os.Args[1:2], Token: os.Args[2], RootCAs: roots}
    client, _ := mergeledger.NewClient(config)
    legs := []mergeledger.Leg{{From: 7, To: 8, Amount: 1, Asset: 1}}
    operations := make([]mergeledger.Operation, 500_000)
    for index := range operations {
        operations[index] = mergeledger.Transfer{ID: fmt.Sprintf("order-%030d", index), Legs: legs}
    }
    results, _ := client.SubmitBatch(context.Background(), operations)
    counts := map[string]int{}
    for _, result := range results { counts[string(result.Status)]++ }
    fmt.Print(counts)
"""
GO_SINGLE_REQUEST = """
    client := http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
    request, _ := http.NewRequest("POST", os.Args[1]+"/v1/operations", os.Stdin)
    request.Header.Set("Authorization", "Bearer "+os.Args[2])
    response, err := client.RoundTrip(request)
    if err != nil { panic(err) }
    fmt.Println(response.Proto, response.StatusCode)
    byteCount, err := io.Copy(io.Discard, response.Body)
    if err != nil { fmt.Print(byteCount, " of ", response.ContentLength, " bytes: ", err) }
"""


def start_ledger():
    return start_small_ledger({7: 10**9, 8: 0})


def count_node_js_results(statements):
    cluster = start_ledger()
    program = f"{NODE_JS_PRELUDE} async function sendRequests() {{ {statements} }}"
    output = run_program("node", "--eval", program, cluster.get_url(1), cluster.token).stdout
    return json.loads(output)


def build_go_caller(cluster, port, packages, statements):
    """Returns the command of a program that calls the HTTPS gateway at `port`."""
    source, program = resolve_path("main.go"), resolve_path("caller")
    source.write_text(GO_TEMPLATE % ("; ".join(map(json.dumps, packages)), statements))
    run_program("go", "build", "-C", SOURCE_DIRECTORY / "clients/go", "-o", program, source)
    authority = cluster.directory / "authority.pem"
    return [program, f"https://127.0.0.1:{port}", cluster.token, authority]


def start_relay(target_port, round_trip_seconds):
    """Returns the relay's port."""
    port = allocate_port()
    arguments = [relay.__file__, json.dumps([[port, target_port]]), round_trip_seconds / 2]
    start_program(sys.executable, "-u", *arguments, log_name="relay")
    wait_until(lambda: "listening" in read_log("relay"), 30, "the relay")
    return port


def test_payments_that_end_with_an_empty_data_frame_are_answered():
    counts = count_node_js_results(
        "await sendPayments(5000, (stream, body) => stream.write(body, () => stream.end()));"
    )
    check_promise(all(map(str.isdigit, counts)), f"expected only responses, got {counts}")


def test_full_connections_with_small_windows_are_not_evicted():
    cluster = start_ledger()
    url = f"http://127.0.0.1:{start_relay(cluster.http_ports[1], 0.1)}/v1/accounts/7"
    options = ["--requests=30000", "--clients=2", "--max-concurrent-streams=10000"]
    options += ["--window-bits=16", "--connection-window-bits=16"]
    result = run_program("h2load", *options, f"--header=Authorization: Bearer {cluster.token}", url)
    check_promise(" 0 errored" in result.stdout, format_result(result))


@pytest.mark.resources(seconds=45, memory_gib=2)
def test_large_go_batch_commits_over_a_long_round_trip():
    cluster, port = start_ledger(), allocate_port()
    start_https_gateway(cluster, port)
    relay_port = start_relay(port, round_trip_seconds=1)
    command = build_go_caller(cluster, relay_port, ["context", "mergeledger"], GO_LARGE_BATCH)
    counts = run_program(*command).stdout
    check_promise(counts == "map[committed:500000]", f"expected only commits, got {counts}")


def test_large_upload_over_http_2_arrives_over_a_long_round_trip():
    cluster, port = start_ledger(), allocate_port()
    start_https_gateway(cluster, port)
    relay_port = start_relay(port, round_trip_seconds=1)
    command = build_go_caller(
        cluster, relay_port, ["crypto/tls", "io", "net/http"], GO_SINGLE_REQUEST
    )
    # With a window of 1 MiB, it would exceed the body's timeout of 30 s.
    Path("batch.json").write_text(json.dumps({"operations": []}).ljust(40 << 20))
    with open("batch.json") as body:
        caller = start_program(*command, stdin=body, stdout=subprocess.PIPE)
    output = caller.stdout.read()
    check_promise(output == "HTTP/2.0 200\n", f"expected status 200, got {output!r}")


def test_stopping_gateway_completes_a_reply_on_a_slow_link():
    # The send buffer, which is per network namespace, takes the whole reply of 9 s at once.
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text(f"4096 {4 << 20} {4 << 20}")
    cluster, port = start_ledger(), allocate_port()
    # A recent request for `/readyz` would postpone the shutdown.
    gateway = start_https_gateway(cluster, port, check_path="/livez")
    command = build_go_caller(cluster, port, ["crypto/tls", "io", "net/http"], GO_SINGLE_REQUEST)
    operations = [build_transfer(7, 8) for _ in range(15_000)]
    Path("batch.json").write_text(json.dumps({"operations": operations}))
    limit_reply_bandwidth(CALLER_GROUP, 1)
    with open("batch.json") as body:
        caller = start_program(*command, stdin=body, stdout=subprocess.PIPE, group=CALLER_GROUP)
    status_line = caller.stdout.readline()
    require_condition(status_line == "HTTP/2.0 200\n", f"the reply begins with {status_line!r}")
    gateway.terminate()
    error = caller.stdout.read()
    check_promise(not error, f"the reply ends after {error}")


def test_oversized_url_does_not_end_the_payments_of_its_connection():
    counts = count_node_js_results("""
        const payments = sendPayments(100, (stream, body) => stream.end(body));
        const ids = Array.from({ length: 10000 }, (_, index) => 2n ** 64n - 1n - BigInt(index));
        await sendRequest({ ":path": `/v1/accounts?ids=${ids}` }, (stream) => stream.end());
        await payments;
    """)
    check_promise(counts == {"201": 100, "431": 1}, f"expected 201 and one 431, got {counts}")


def test_expect_continue_is_answered_over_http_2():
    counts = count_node_js_results("""
        const writeBody = (stream, body) => stream
            .on("continue", () => stream.end(body))
            .setTimeout(8000, () => stream.destroy());
        await sendPayments(1, writeBody, { expect: "100-continue" });
    """)
    check_promise(counts in ({"201": 1}, {"417": 1}), f"expected 201 or 417, got {counts}")


@pytest.mark.known_bug("parsers-1")
def test_uploads_without_a_length_keep_their_connections_during_a_halt():
    """The bodies have 240 MiB, and each fits its connection's receive window."""
    cluster = start_ledger()
    cluster.start_gateway("--timeout", "300s")
    cluster.signal_nodes(signal.SIGSTOP, 1)
    # The lease of the tokens ends after 1 s, so the gateway reads no body.
    time.sleep(3)
    connections = [Http2Connection(cluster.http_ports["gateway"]) for _ in range(20)]
    headers = {"authorization": f"Bearer {cluster.token}"}
    streams = [connection.start_post("/v1/operations", headers) for connection in connections]
    try:
        # The first pause exceeds the 5 s for which the gateway keeps buffers above 128 MiB.
        for frame_count, pause_seconds in [(640, 8), (128, 1)]:
            for connection, stream in zip(connections, streams, strict=True):
                for _ in range(frame_count):
                    connection.send_frame(FrameType.DATA, 0, stream, b" " * (16 << 10))
            time.sleep(pause_seconds)
        # A write fails only after the reset that an earlier one has caused.
        for connection in connections * 5:
            connection.send_frame(FrameType.SETTINGS, 0, 0, b"")
            time.sleep(0.05)
    except ConnectionError as error:
        check_promise(False, f"the gateway has closed a connection: {error!r}")


def test_readiness_check_accepts_the_default_method_of_haproxy():
    status, _ = start_ledger().send_request("/readyz", method="OPTIONS")
    check_promise(status == 200, f"OPTIONS /readyz got status {status}")
