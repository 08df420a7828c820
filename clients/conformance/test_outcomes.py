"""A client reports "not stored" only if no attempt can have been delivered, and "committed" only
for the caller's own operation.
"""

import json
import socket
import subprocess
import tomllib
import uuid

import pytest
from servers import Handler, create_leg, create_operation, create_transfer, generate_account_id


def create_reply_fault(status, body):
    data = body if isinstance(body, bytes) else json.dumps(body).encode()
    return lambda handler: handler.send_reply(status, data)


def create_replacement_fault(status, body):
    """The gateway gets the request, and the client gets another reply."""

    def replace_reply(handler):
        handler.forward_request()
        create_reply_fault(status, body)(handler)

    return replace_reply


REJECT_TOKEN = create_reply_fault(401, {"code": "invalid_token"})
OTHER_COMMIT = {"id": "other", "key": "other", "status": "committed", "block": 1}


@pytest.fixture
def submit_refund(cluster, library, accounts):
    """Refunds 1 through each method of the library, and returns the statuses or errors."""
    cluster.commit_operations(parent := create_transfer(accounts, 1000))
    methods = ["submit", "refund_payment"] if library in ("python", "asyncio") else ["submit"]

    def submit_refund(driver, proxy, faults):
        statuses, balance = set(), cluster.get_balance(accounts[1])
        for method in methods:
            refund = {"type": "refund", "payment_id": parent["id"], "amount": "1"}
            proxy.faults = iter(faults)
            result = driver.call_method(method, operation=refund | {"key": f"key-{uuid.uuid4()}"})
            statuses.add(result.get("status") or result["error"])
        assert cluster.get_balance(accounts[1]) == balance - len(methods)
        return statuses

    return submit_refund


def test_any_rejection_of_a_proxy_after_a_lost_reply_is_unknown(
    start_driver, start_proxy, submit_refund
):
    driver = start_driver([(proxy := start_proxy()).url])
    for status in (302, 400, 401, 403, 404, 405, 413, 422, 501):
        faults = [Handler.forward_request, create_reply_fault(status, b"<html>")]
        assert submit_refund(driver, proxy, faults) == {"unknown"}, status


def test_malformed_success_is_retried_and_may_have_applied(
    start_driver, start_proxy, submit_refund
):
    driver = start_driver([(proxy := start_proxy()).url])
    for status, body in [
        (200, b"<html>"),
        (201, b"<html>"),
        (202, b""),
        (200, {}),
        (201, OTHER_COMMIT),
        (200, {"results": []}),
        (200, {"results": [{}]}),
        (200, {"results": [OTHER_COMMIT]}),
        (200, {"results": [{"id": None, "key": "other", "status": "invalid"}]}),
    ]:
        fault = create_replacement_fault(status, body)
        assert submit_refund(driver, proxy, [fault]) == {"committed"}, body
        assert submit_refund(driver, proxy, [fault, REJECT_TOKEN]) == {"unknown"}, body


def test_rejected_repeat_of_an_unknown_operation_has_no_status(start_driver, start_proxy, accounts):
    proxy = start_proxy([Handler.forward_request, REJECT_TOKEN, REJECT_TOKEN])
    driver, transfer = start_driver([proxy.url]), create_transfer(accounts)
    assert driver.submit_operation(transfer)["status"] == "unknown"
    assert driver.submit_operation(transfer) == {"error": "invalid_token"}


@pytest.fixture
def start_haproxy(cluster, tmp_path, exit_stack):
    def start_haproxy(target_url):
        credentials = tomllib.loads((cluster.directory / "node-1.toml").read_text())["credentials"]
        chain_path, configuration_path = tmp_path / "chain.pem", tmp_path / "haproxy.cfg"
        chain_path.write_text(credentials["certificate_pem"] + credentials["private_key_pem"])
        listener = exit_stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        configuration_path.write_text(
            f"""
            listen ledger
                mode http
                timeout connect 60s
                timeout client 60s
                timeout server 60s
                bind fd@{listener.fileno()} ssl crt {chain_path} alpn h2,http/1.1
                server gateway {target_url.removeprefix("http://")}
        """.rstrip(" ")
        )
        command = ["haproxy", "-n", "100", "-f", configuration_path]
        process = exit_stack.enter_context(subprocess.Popen(command, pass_fds=[listener.fileno()]))
        exit_stack.callback(process.kill)
        return f"https://127.0.0.1:{listener.getsockname()[1]}"

    return start_haproxy


def test_attempt_that_haproxy_forwards_and_then_refuses_may_have_applied(
    cluster, start_driver, start_proxy, start_haproxy, accounts
):
    """If a reused connection to the gateway closes, HAProxy sends REFUSED_STREAM over HTTP/2."""

    def keep_connection(handler):
        status, data = handler.forward_request()
        handler.send_reply(status, data, {"Connection": "keep-alive", "Content-Length": len(data)})

    proxy = start_proxy([keep_connection, Handler.forward_request, REJECT_TOKEN])
    ca_file = str(cluster.directory / "authority.pem")
    driver = start_driver([start_haproxy(proxy.url)], ca_file=ca_file)
    results = [driver.submit_operation(create_transfer(accounts)) for _ in range(2)]
    assert [result.get("status") for result in results] == ["committed", "unknown"]
    assert cluster.get_balance(accounts[1]) == 2


@pytest.fixture(scope="module")
def shop_token(cluster):
    options = ["--name", "shop", "--role", "pay", "--namespace", "shop"]
    return cluster.run_command("token", "create", *options)


def test_lookup_of_an_unused_id_does_not_find_another_namespace(
    cluster, start_driver, accounts, shop_token
):
    driver, key = start_driver(token=shop_token), f"order-{uuid.uuid4()}"
    for id in (key, driver.call_method("derive_id", created_at=1_800_000_000_000, key=key)):
        cluster.commit_operations(create_transfer(accounts) | {"id": id})
        assert driver.call_method("get_payment", id=id) is None


def test_ledger_wide_id_is_found_but_neither_cancelled_nor_reused(
    cluster, start_driver, accounts, shop_token
):
    cluster.commit_operations(transfer := create_transfer(accounts) | {"id": str(uuid.uuid4())})
    driver, id = start_driver(token=shop_token), f"ledger:{transfer['id']}"
    cancel, reuse, other = driver.submit_operations(
        [{"type": "cancel", "id": id}, transfer | {"id": id}, create_transfer(accounts)]
    )
    assert [cancel, reuse, other["status"]] == [{"error": "forbidden"}] * 2 + ["committed"]
    payment = driver.call_method("get_payment", id=id)
    assert (payment["id"], payment["uuid"], payment["status"]) == (id, transfer["id"], "committed")


def test_visible_leg_has_its_index_in_the_payment(cluster, start_driver, accounts):
    """scopes-4"""
    (payer, payee), reader = accounts, generate_account_id()
    cluster.commit_operations(create_operation("create_account", account=reader, asset=1))
    legs = [create_leg(payer, payee, 1), create_leg(payer, reader, 2)]
    cluster.commit_operations(transfer := create_operation("transfer", legs=legs))
    options = ["--role", "read", "--read-accounts", reader, "--namespace", "global"]
    driver = start_driver(token=cluster.run_command("token", "create", "--name", reader, *options))
    payment = driver.call_method("get_payment", id=transfer["id"])
    assert (payment.get("leg_indices") or [leg.get("leg") for leg in payment["legs"]]) == [1]
