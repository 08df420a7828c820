"""Processes, credentials and retries."""

import contextlib
import errno
import http.server
import json
import multiprocessing
import pathlib
import socket
import ssl
import threading
import time
import tomllib
import uuid
from unittest import mock

import pytest

from mergeledger import ApiError, CertificateError, Client, Leg, Mint, Transfer, Void, derive_uuid
from mergeledger._blocking import BlockingBackend


@contextlib.contextmanager
def run_server(replies, ssl_context=None):
    """Answer each POST with the next (status, headers, body), bytes or writer function."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if callable(replies[0]):
                replies.pop(0)(self.wfile)
                return
            if isinstance(replies[0], bytes):
                self.wfile.write(replies.pop(0))
                return
            status, headers, body = replies.pop(0)
            self.send_response(status)
            for header in headers.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        if ssl_context:
            server.socket = ssl_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


def create_commit_reply(operation_id):
    return 200, {}, {"results": [{"id": operation_id, "status": "committed", "block": 1}]}


def test_forked_processes_get_their_own_outcomes(client, accounts):
    def submit_payments(amount, expected_status):
        for _ in range(10):
            transfer = Transfer([Leg(*accounts, amount, 1)])
            result = client.submit(transfer)
            assert (result.id, result.status) == (transfer.id, expected_status)

    cases = [(1, "committed"), (1000, "refused")] * 2
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=submit_payments, args=case) for case in cases]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0] * 4


def test_default_read_includes_the_commit_of_another_client(cluster, client, accounts):
    for balance in range(1, 21):
        with Client(cluster.urls[balance % 3], cluster.token) as other:
            other.submit(Mint(accounts[1], 1, 1))
        assert client.get_account(accounts[1]).balance == balance


def test_token_is_stripped_and_never_quoted(cluster, accounts):
    with Client(cluster.urls, cluster.token + "\n") as client:
        assert client.get_account(accounts[0]).balance == 100
    with pytest.raises(ValueError, match="token") as raised:
        Client(cluster.urls, "secret\nsecret")
    assert "secret" not in str(raised.value)


def test_result_of_another_operation_is_unknown():
    with run_server([create_commit_reply("b"), REVOKED_REPLY]) as address:
        result = Client(f"http://{address}", "token").submit(Mint(1, 1, 1, id="a"))
    assert (result.id, result.status) == ("a", "unknown")


@pytest.mark.parametrize("operation_id", [uuid.UUID(int=7), 5001])
def test_id_that_is_no_string_gets_its_result(operation_id):
    with run_server([create_commit_reply(str(operation_id))]) as address:
        result = Client(f"http://{address}", "token").submit(Mint(1, 1, 1, id=operation_id))
    assert (result.id, result.status) == (str(operation_id), "committed")


@pytest.mark.parametrize("status", [b"200 OK", b"422 Unprocessable Entity"])
def test_reply_that_ends_at_any_byte_is_retried(status):
    reply = b"HTTP/1.1 %s\r\ncontent-length: 14\r\ndate: x\r\n\r\n" % status + b'{"code": "no"}'
    replies = [reply[:length] for length in range(len(reply))]
    replies.append(
        (201, {}, {"id": "a", "key": derive_uuid("key"), "status": "committed", "block": 1})
    )
    with run_server(replies) as address, mock.patch("time.sleep"):
        result = Client(f"http://{address}", "token").refund_payment("payment", key="key")
    assert (result.status, replies) == ("committed", [])


def test_complete_reply_that_is_no_json_is_no_refusal():
    with run_server([b"HTTP/1.1 422 X\r\ncontent-length: 2\r\n\r\nno"]) as address:
        client = Client(f"http://{address}", "token")
        with pytest.raises(ApiError, match="not_json"):
            client.refund_payment("payment", key="key")


def capture_hold(client):
    return client.capture_payment("hold", key="key", to_account=8)


NOT_FOUND_REPLY = (404, {}, {"code": "payment_not_found"})
REVOKED_REPLY = (401, {}, {"code": "invalid_token"})


@pytest.mark.parametrize("first_reply", [b"", (503, {}, {"code": "outcome_unknown"})])
@pytest.mark.parametrize(
    "rejection", [NOT_FOUND_REPLY, REVOKED_REPLY, (403, {}, {"code": "forbidden"})]
)
def test_non_final_rejection_after_an_unanswered_settlement_is_unknown(first_reply, rejection):
    with run_server([first_reply, (429, {}, {}), rejection]) as address:
        result = capture_hold(Client(f"http://{address}", "token"))
    assert result.status == "unknown"
    assert rejection[2]["code"] in result.message


def test_final_rejection_after_an_unanswered_settlement_is_a_refusal():
    with run_server([b"", (422, {}, {"code": "exceeds_payment"})]) as address:
        assert capture_hold(Client(f"http://{address}", "token")).status == "refused"


def test_rejection_after_attempts_that_submitted_nothing_is_invalid():
    with (
        socket.socket() as refusing_socket,
        run_server([(429, {}, {}), NOT_FOUND_REPLY]) as address,
    ):
        refusing_socket.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{refusing_socket.getsockname()[1]}", f"http://{address}"]
        assert capture_hold(Client(urls, "token")).status == "invalid"


@pytest.mark.parametrize(("earlier_replies", "expected"), [([], "invalid"), ([b""], "unknown")])
def test_missing_parent_in_a_batch_is_unknown_after_an_unanswered_attempt(
    earlier_replies, expected
):
    row = {"id": None, "key": "a", "status": "invalid", "reason": "payment_not_found"}
    with run_server([*earlier_replies, (200, {}, {"results": [row]})]) as address:
        result = Client(f"http://{address}", "token").submit(Void("hold", key="a"))
    assert (result.status, result.key, result.id) == (expected, "a", "")


def test_batch_is_split_after_413_unless_it_has_one_operation():
    too_large = b"HTTP/1.1 413 X\r\ncontent-length: 6\r\n\r\n<html>"
    with run_server([too_large, *map(create_commit_reply, "ab"), too_large]) as address:
        client = Client(f"http://{address}", "token")
        results = client.submit_batch(Mint(1, 1, 1, id=operation_id) for operation_id in "ab")
        assert [result.status for result in results] == ["committed"] * 2
        with pytest.raises(ApiError, match="413"):
            client.submit(Mint(1, 1, 1))


def test_lookup_of_long_ids_stays_within_the_default_body_limit_of_nginx(client):
    ids = [f"{number}{'ü' * 120}" for number in range(3000)]
    send_attempt = BlockingBackend.send_attempt
    with mock.patch.object(
        BlockingBackend, "send_attempt", autospec=True, side_effect=send_attempt
    ) as spy:
        assert client.get_payments(ids) == [None] * len(ids)
    assert max(len(call.args[2]) for call in spy.call_args_list) < 1 << 20


def test_revocation_between_attempts_keeps_the_results_of_a_batch():
    reply = create_commit_reply("a")
    reply[2]["results"].append({"id": "b", "status": "unknown"})
    with run_server([reply, REVOKED_REPLY]) as address:
        operations = [Mint(1, 1, 1, id=operation_id) for operation_id in "ab"]
        results = Client(f"http://{address}", "token").submit_batch(operations)
    assert [result.status for result in results] == ["committed", "unknown"]


def test_retry_waits_for_retry_after():
    with run_server([(429, {"Retry-After": "1"}, {}), create_commit_reply("a")]) as address:
        start_time = time.monotonic()
        result = Client(f"http://{address}", "token").submit(Mint(1, 1, 1, id="a"))
    assert result.status == "committed"
    assert time.monotonic() - start_time >= 1


def create_server_context(directory, tmp_path):
    credentials = tomllib.loads((directory / "node-1.toml").read_text())["credentials"]
    chain_path = tmp_path / "chain.pem"
    chain_path.write_text(credentials["certificate_pem"] + credentials["private_key_pem"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain_path)
    return context


def test_certificate_error_after_a_delivery_is_an_unknown_outcome(cluster, tmp_path):
    directory = pathlib.Path(cluster.profile).parent
    replies = [(503, {}, {})]
    with run_server(replies, create_server_context(directory, tmp_path)) as address:
        ca_file = str(directory / "authority.pem")
        client = Client(f"https://{address}", "token", ca_file=ca_file, timeout=2)
        wrap_socket = ssl.SSLContext.wrap_socket

        def fail_after_delivery(*arguments, **options):
            if not replies:
                raise ssl.SSLCertVerificationError("certificate has expired")
            return wrap_socket(*arguments, **options)

        with mock.patch.object(ssl.SSLContext, "wrap_socket", fail_after_delivery):
            assert client.submit(Mint(1, 1, 1, id="a")).status == "unknown"
    assert not replies


def test_untrusted_certificate_raises(cluster, tmp_path):
    directory = pathlib.Path(cluster.profile).parent
    context = create_server_context(directory, tmp_path)
    with run_server([create_commit_reply("a")], context) as address:
        with pytest.raises(CertificateError):
            Client(f"https://{address}", "token").submit(Mint(1, 1, 1, id="a"))
        client = Client(f"https://{address}", "token", ca_file=str(directory / "authority.pem"))
        assert client.submit(Mint(1, 1, 1, id="a")).status == "committed"


def test_plain_http_is_limited_to_loopback():
    # The constructor opens no connection.
    Client(["http://127.0.0.1:1", "http://[::1]", "http://localhost", "https://192.0.2.1"], "x")
    for url in ["http://192.0.2.1", "192.0.2.1:1", "http://localhost@ledger.invalid"]:
        with pytest.raises(ValueError, match="https://"):
            Client(["http://127.0.0.1:1", url], "token")


def test_block_of_an_error_counts_as_seen(cluster):
    with Client(cluster.urls, cluster.token) as reader:
        with pytest.raises(ApiError, match="account_not_found") as raised:
            reader.list_entries(2**64 - 2)
        assert reader.newest_block == raised.value.fields["block"]


def create_client_at_first_url(*addresses, **options):
    with mock.patch("random.randrange", return_value=0):
        return Client([f"http://{address}" for address in addresses], "token", **options)


def test_retry_goes_to_the_next_url_whatever_other_calls_do_meanwhile():
    first_replies = [b"", create_commit_reply("other"), create_commit_reply("unexpected")]
    second_replies = [(503, {}, {}), create_commit_reply("a")]
    with run_server(first_replies) as first, run_server(second_replies) as second:
        client = create_client_at_first_url(first, second)
        other_operations = [Mint(1, 1, 1, id="other")]

        def submit_during_backoff(_):
            if other_operations:
                client.submit(other_operations.pop())

        with mock.patch("time.sleep", submit_during_backoff):
            assert client.submit(Mint(1, 1, 1, id="a")).status == "committed"


@pytest.mark.parametrize("prefix", [b"x-padding: ", b"content-length: 100000\r\n\r\n"])
def test_attempt_timeout_ends_a_reply_that_arrives_slowly(prefix):
    is_reply_finished = threading.Event()

    def write_slowly(output):
        with contextlib.suppress(OSError):
            output.write(b"HTTP/1.1 200 OK\r\n" + prefix)
            for _ in range(400):
                output.write(b" ")
                time.sleep(0.05)
            is_reply_finished.set()

    with run_server([write_slowly]) as slow, run_server([create_commit_reply("a")]) as fast:
        client = create_client_at_first_url(slow, fast, attempt_timeout=2)
        assert client.submit(Mint(1, 1, 1, id="a")).status == "committed"
    assert not is_reply_finished.is_set()


def test_fork_waits_for_the_tls_handshake_of_another_thread():
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"https://127.0.0.1:{server.getsockname()[1]}"
        client, start_time = Client(url, "token", timeout=2), time.monotonic()
        caller = threading.Thread(target=client.submit, args=[Mint(1, 1, 1)])
        caller.start()
        with server.accept()[0]:
            process = multiprocessing.get_context("fork").Process()
            process.start()
            assert time.monotonic() - start_time >= 2
        process.join()
        caller.join()


def test_lookup_that_outlasts_an_attempt_serves_the_next_one():
    transfer, resolve_address = Transfer([Leg(1, 2, 1, 1)]), socket.getaddrinfo

    def resolve_slowly(host, *arguments):
        if host == "localhost":
            time.sleep(1.5)
        return resolve_address(host, *arguments)

    with (
        run_server([create_commit_reply(transfer.id)] * 20) as address,
        mock.patch("socket.getaddrinfo", resolve_slowly),
    ):
        url = f"http://{address.replace('127.0.0.1', 'localhost')}"
        assert Client([url], "token", attempt_timeout=1).submit(transfer).status == "committed"


def test_connection_that_is_reset_while_it_opens_is_retried():
    with run_server([create_commit_reply("a")]) as address:
        results = [
            ConnectionResetError(errno.ECONNRESET, "reset"),
            socket.create_connection(address.split(":")),
        ]
        with results[1], mock.patch("mergeledger._connections.create_connection") as connect:
            connect.side_effect = results
            client = Client(f"http://{address}", "token")
            assert client.submit(Mint(1, 1, 1, id="a")).status == "committed"


def test_silent_first_address_leaves_time_for_the_second():
    transfer = Transfer([Leg(1, 2, 1, 1)])
    with run_server([create_commit_reply(transfer.id)]) as address:
        silent_address = ("127.0.0.2", int(address.split(":")[1]))
        # Linux drops connection requests while the queue of a listener is full.
        with (
            socket.create_server(silent_address, backlog=0),
            socket.create_connection(silent_address),
            mock.patch("mergeledger._connections.resolve_host") as resolve_host,
        ):
            resolve_host.return_value = ["127.0.0.2", "127.0.0.1"]
            client = Client([f"http://{address}"], "token", attempt_timeout=2)
            assert client.submit(transfer).status == "committed"
