"""Each payment is applied once, and only a known outcome is reported as known."""

import itertools
import json
import os
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from drivers import LIBRARIES
from servers import Handler, create_transfer, wait_until


def truncate_reply(handler):
    status, data = handler.forward_request()
    handler.send_reply(status, data[:-3], {"Content-Length": len(data)})


def truncate_reply_without_length(handler):
    status, data = handler.forward_request()
    handler.send_reply(status, data[:-3], {"Connection": "close"})


def replace_reply_with_502(handler):
    handler.forward_request()
    handler.send_reply(502, b"<html>")


def replace_result_with_unknown(handler):
    (result,) = json.loads(handler.forward_request()[1])["results"]
    handler.send_reply(
        200, json.dumps({"results": [{"id": result["id"], "status": "unknown"}]}).encode()
    )


def reject_token(handler):
    handler.send_reply(401, b'{"code": "invalid_token"}')


def reject_load(handler):
    handler.send_reply(429, b"{}", {"Retry-After": 1, "Content-Length": 2})


AMBIGUOUS_FAULTS = [
    Handler.forward_request,
    truncate_reply,
    truncate_reply_without_length,
    replace_reply_with_502,
    replace_result_with_unknown,
]


@pytest.fixture
def refusing_url():
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{unused_socket.getsockname()[1]}"


def test_retries_have_the_same_id(cluster, start_driver, start_proxy, accounts):
    proxy, transfer = start_proxy(AMBIGUOUS_FAULTS), create_transfer(accounts)
    result = start_driver([proxy.url]).submit_operation(transfer)
    assert (result["status"], result["replayed"]) == ("committed", True)
    assert [body["operations"][0]["id"] for _, body in proxy.requests] == [transfer["id"]] * 6
    assert cluster.get_balance(accounts[1]) == 1


def test_rejection_after_an_ambiguous_attempt_is_unknown(start_driver, start_proxy, accounts):
    proxy = start_proxy([step for fault in AMBIGUOUS_FAULTS for step in (fault, reject_token)])
    driver = start_driver([proxy.url])
    for fault in AMBIGUOUS_FAULTS:
        result = driver.submit_operation(create_transfer(accounts))
        assert result.get("status") == "unknown", fault


def test_rejection_after_unsubmitted_attempts_is_an_error(
    start_driver, start_proxy, accounts, refusing_url
):
    proxy = start_proxy([reject_load, reject_token])
    result = start_driver([refusing_url, proxy.url]).submit_operation(create_transfer(accounts))
    assert result == {"error": "invalid_token"}
    (first_time, _), (second_time, _) = proxy.requests
    assert second_time - first_time >= 0.99, "the retry ignored Retry-After"


def test_missing_parent_is_unknown_only_after_an_ambiguous_attempt(start_driver, start_proxy):
    driver = start_driver([start_proxy([Handler.forward_request]).url])
    void = {"type": "void", "key": "key", "hold_id": "never submitted"}
    results = [driver.submit_operation(void) for _ in range(2)]
    assert [(item["key"], item["status"]) for item in results] == [
        ("key", "unknown"),
        ("key", "invalid"),
    ]


def test_result_of_another_operation_is_not_reported(start_driver, start_proxy, accounts):
    reply = b'{"results": [{"id": "other", "status": "committed", "block": 1}]}'
    driver = start_driver([start_proxy([lambda handler: handler.send_reply(200, reply)]).url])
    result = driver.submit_operation(create_transfer(accounts, 10**9))
    assert result.get("reason") == "insufficient_funds"


def test_silent_gateway_is_bypassed(cluster, start_driver, start_proxy, accounts):
    # The first URL is random, so the proxy that gets the first request stays silent.
    used_ports = []

    def silence_first_proxy(handler):
        used_ports.append(port := handler.server.server_port)
        (handler.withhold_reply if port == used_ports[0] else handler.forward_reply)()

    urls = [start_proxy(itertools.repeat(silence_first_proxy)).url for _ in range(2)]
    driver = start_driver(urls, attempt_timeout=1)
    assert driver.submit_operation(create_transfer(accounts))["status"] == "committed"
    assert (len(set(used_ports)), cluster.get_balance(accounts[1])) == (2, 1)


def test_gateway_that_replies_with_only_unknown_is_bypassed(start_driver, start_proxy, accounts):
    # The first URL is random, so the proxy that gets the first request has no outcomes.
    used_ports = []

    def reply_with_unknown_once(handler):
        used_ports.append(handler.server.server_port)
        (replace_result_with_unknown if len(used_ports) == 1 else Handler.forward_reply)(handler)

    urls = [start_proxy(itertools.repeat(reply_with_unknown_once)).url for _ in range(2)]
    assert start_driver(urls).submit_operation(create_transfer(accounts))["status"] == "committed"
    assert used_ports[0] != used_ports[1]


def test_timeout_gives_unknown_and_fails_reads(start_driver, start_proxy, accounts):
    proxy, transfer = (
        start_proxy(itertools.repeat(Handler.withhold_reply)),
        create_transfer(accounts),
    )
    result, *reads = start_driver([proxy.url], timeout=0.5).run_commands(
        [
            {"method": "submit", "operation": transfer},
            {"method": "get_account", "account": accounts[0]},
            {"method": "get_payment", "id": transfer["id"]},
        ]
    )
    assert (result["id"], result["status"]) == (transfer["id"], "unknown")
    assert reads == [{"error": "unavailable"}] * 2


def test_retry_from_a_new_process_of_another_library_pays_once(
    cluster, library, start_any_driver, start_proxy, accounts
):
    def create_orders(driver):
        keys = [f"{accounts[0]}/order-{number}" for number in range(20)]
        commands = [
            {"method": "derive_id", "created_at": 1_800_000_000_000, "key": key} for key in keys
        ]
        return [create_transfer(accounts) | {"id": id} for id in driver.run_commands(commands)]

    cluster.commit_operations(parent := create_transfer(accounts, 1000))
    refund = {"type": "refund", "key": "return", "payment_id": parent["id"], "amount": "100"}
    proxy = start_proxy(itertools.repeat(Handler.withhold_reply))
    crashing = start_any_driver(library, [proxy.url])
    operations = [*create_orders(crashing), refund]
    crashing.send_commands([{"method": "submit", "operation": row} for row in operations])
    wait_until(lambda: cluster.get_balance(accounts[1]) == 920)
    crashing.kill_process()

    successor = start_any_driver(LIBRARIES[LIBRARIES.index(library) - 1])
    results = successor.submit_operations([*create_orders(successor), refund])
    assert {(result["status"], result["replayed"]) for result in results} == {("committed", True)}
    assert cluster.get_balance(accounts[1]) == 920


def test_plain_http_is_limited_to_loopback(start_driver):
    # The driver gets no command, so it would open no connection.
    driver = start_driver(["http://ledger.invalid"])
    driver.process.stdin.close()
    driver.process.stdin = None
    assert driver.process.wait(60) != 0


@pytest.fixture(scope="module")
def https_url(cluster):
    profile = cluster.directory / "gateway.toml"
    options = ["--name", "gateway", "--role", "admin", "--host", "127.0.0.1", "--output", profile]
    cluster.run_command("certificate", "issue", *options)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        host, port = listener.getsockname()

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex((host, port)) == 0

    command = [os.environ["MERGELEDGER_BINARY"], "--profile", profile, "gateway"]
    with subprocess.Popen([*command, "--listen", f"{host}:{port}"]) as gateway:
        try:
            wait_until(is_listening)
            yield f"https://{host}:{port}"
        finally:
            gateway.kill()


def test_https_needs_the_authority(cluster, start_driver, accounts, https_url):
    untrusting = start_driver([https_url])
    assert "certificate" in untrusting.submit_operation(create_transfer(accounts))["error"]
    driver = start_driver([https_url], ca_file=str(cluster.directory / "authority.pem"))
    results = driver.submit_operations(create_transfer(accounts) for _ in range(200))
    assert {result["status"] for result in results} == {"committed"}
    assert driver.call_method("get_account", account=accounts[1])["balance"] == "200"


def test_all_libraries_pay_once_while_nodes_pause_and_crash(cluster, start_any_driver, accounts):
    counts, is_stopped = dict.fromkeys(LIBRARIES, 0), threading.Event()

    def submit_payments(library):
        driver = start_any_driver(library, attempt_timeout=1, monotonic_reads=True)
        while not is_stopped.is_set():
            results = driver.submit_operations(create_transfer(accounts) for _ in range(20))
            assert {result["status"] for result in results} == {"committed"}
            account = driver.call_method("get_account", account=accounts[1])
            assert account["block"] >= max(result["block"] for result in results)
            counts[library] += 20

    def wait_for_progress():
        targets = {library: count + 40 for library, count in counts.items()}
        wait_until(
            lambda: (
                any(future.done() for future in futures)
                or all(counts[library] >= targets[library] for library in LIBRARIES)
            )
        )

    with ThreadPoolExecutor(len(LIBRARIES)) as pool:
        futures = [pool.submit(submit_payments, library) for library in LIBRARIES]
        try:
            # Each driver starts at a random node, so every node fails once.
            for pid in cluster.pids:
                wait_for_progress()
                os.kill(pid, signal.SIGSTOP)
                try:
                    wait_for_progress()
                finally:
                    os.kill(pid, signal.SIGCONT)
            wait_for_progress()
            os.kill(cluster.pids[0], signal.SIGKILL)
            wait_for_progress()
        finally:
            is_stopped.set()
            cluster.start_nodes()
        for future in futures:
            future.result()
    assert cluster.get_balance(accounts[1]) == sum(counts.values())
