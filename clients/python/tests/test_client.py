"""The client against a real cluster."""

import contextlib
import http.server
import json
import socket
import threading
import time
import uuid

import pytest
import urllib3

from mergeledger import (
    ApiError,
    Burn,
    Client,
    Leg,
    Mint,
    Transfer,
    UnavailableError,
    UpdateAccount,
    derive_uuid,
    generate_id,
)


def create_transfer(accounts, amount, **fields):
    return Transfer([Leg(*accounts, amount, 1)], **fields)


def get_balances(client, accounts):
    return [account.balance for account in client.get_accounts(accounts)]


@contextlib.contextmanager
def run_proxy(target_url, dropped_reply_count):
    """Forward requests, but drop the first replies. Yield the proxy's URL and the paths it saw."""
    paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {"Authorization": self.headers["Authorization"]}
            reply = urllib3.request(
                self.command, target_url + self.path, body=body, headers=headers
            )
            paths.append(self.path)
            if len(paths) > dropped_reply_count:
                self.send_response(reply.status)
                self.end_headers()
                self.wfile.write(reply.data)

        do_GET = do_POST = forward_request

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", paths
        server.shutdown()


@pytest.fixture
def silent_url():
    """A server that accepts connections and never answers, like a paused node."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_generated_ids_are_version_7():
    assert uuid.UUID(generate_id()).version == 7


def test_payment_is_applied_once_and_can_be_looked_up(client, accounts):
    transfer = create_transfer(accounts, 5, id="order/../1 ü?", reference=2**128 - 1)
    first, second = client.submit(transfer), client.submit(transfer)
    assert (first.id, first.status) == (transfer.id, "committed")
    assert (second.block, second.replayed) == (first.block, True)
    assert get_balances(client, accounts) == [95, 5]
    payment = client.get_payment(transfer.id)
    assert (payment.legs, payment.result.block) == (tuple(transfer.legs), first.block)
    assert payment.fields["reference"] == str(2**128 - 1)
    assert client.get_payment("never submitted") is None


def test_export_shows_the_derived_uuid(cluster, client, accounts):
    client.submit(create_transfer(accounts, 5, id="order-2"))
    lines = cluster.run_command("export", "payments", "--json", "--account", accounts[1])
    assert json.loads(lines.splitlines()[-1])["id"] == derive_uuid("order-2")


def test_batches_are_split_and_results_keep_their_order(cluster, accounts):
    transfers = [create_transfer(accounts, 1) for _ in range(150)]
    with Client(cluster.urls, cluster.token, batch_size=40) as client:
        results = client.submit_batch(iter(transfers))
        assert [result.id for result in results] == [transfer.id for transfer in transfers]
        refusals = [(result.reason, result.account) for result in results if result.reason]
        assert refusals == [("insufficient_funds", accounts[0])] * 50
        assert get_balances(client, accounts) == [0, 100]


@pytest.mark.parametrize("amount", [-1, 0, 1.5, True, None, 2**63, 2**128])
def test_invalid_amount_fails_alone(client, accounts, amount):
    results = client.submit_batch([create_transfer(accounts, amount), create_transfer(accounts, 1)])
    assert [result.status for result in results] == ["invalid", "committed"]
    assert results[0].field.endswith("amount")


def test_update_changes_only_the_named_limits(client, accounts):
    payer = accounts[0]
    client.submit(UpdateAccount(payer, floor=-5, debit_cap_per_block=10))
    assert client.submit(Burn(payer, 11, 1)).reason == "debit_cap_exceeded"
    client.submit(UpdateAccount(payer, debit_cap_per_block=None))
    assert client.submit(Burn(payer, 105, 1)).status == "committed"
    account, missing = client.get_accounts([payer, 2**64 - 1])
    assert (account.balance, account.floor, account.debit_cap_per_block) == (-5, -5, None)
    assert missing is None


def test_period_caps_show_their_usage(client, accounts):
    payer = accounts[0]
    noon_offset = 43_200 - int(time.time()) % 86_400
    caps = {"debit_cap_per_day": 10, "credit_cap_per_month": 20, "utc_offset_seconds": noon_offset}
    client.submit(UpdateAccount(payer, **caps))
    client.submit_batch([Burn(payer, 7, 1), Mint(payer, 20, 1)])
    assert client.submit(Burn(payer, 11, 1)).reason == "period_cap_exceeded"
    assert client.submit(UpdateAccount(payer, utc_offset_seconds=86400)).status == "invalid"
    account = client.get_account(payer)
    assert {name: getattr(account, name) for name in caps} == caps
    assert (account.debited_this_day, account.credited_this_month) == (7, 20)
    assert (account.credited_this_day, account.debit_cap_per_month) == (None, None)


def test_cancelled_id_never_commits(client, accounts):
    transfer = create_transfer(accounts, 5)
    assert client.cancel_payment(transfer.id).reason == "cancelled"
    assert client.submit(transfer).reason == "cancelled"
    assert get_balances(client, accounts) == [100, 0]


def test_dropped_reply_is_retried_under_the_same_id(cluster, accounts):
    with run_proxy(cluster.urls[0], 2) as (url, paths), Client(url, cluster.token) as client:
        result = client.submit(create_transfer(accounts, 5))
        assert (result.status, result.replayed, len(paths)) == ("committed", True, 3)
        client.get_accounts(accounts, current=False)
        assert paths[-1].endswith(f"min_block={result.block}")
        assert get_balances(client, accounts) == [95, 5]


def test_proxy_variables_are_ignored(cluster, accounts, monkeypatch):
    with run_proxy("", 0) as (url, paths):
        for name, value in {"http_proxy": url, "all_proxy": url, "no_proxy": ""}.items():
            monkeypatch.setenv(name, value)
            monkeypatch.setenv(name.upper(), value)
        with Client(cluster.urls[0], cluster.token) as client:
            assert get_balances(client, accounts) == [100, 0]
        assert paths == []


def test_commit_without_a_reply_is_unknown_until_resent(cluster, client, accounts):
    transfer = create_transfer(accounts, 5)
    with (
        run_proxy(cluster.urls[0], 10**6) as (url, _),
        Client(url, cluster.token, timeout=3) as cut,
    ):
        assert cut.submit(transfer).status == "unknown"
    result = client.submit(transfer)
    assert (result.status, result.replayed) == ("committed", True)
    assert get_balances(client, accounts) == [95, 5]


def test_silent_gateway_is_bypassed(cluster, accounts, silent_url):
    urls = [silent_url] * 3 + cluster.urls[:1]
    with Client(urls, cluster.token, attempt_timeout=1) as client:
        assert client.submit(create_transfer(accounts, 5)).status == "committed"


def test_calls_end_at_the_timeout_without_a_gateway(silent_url):
    with Client(silent_url, "token", timeout=0.2, batch_size=1) as client:
        results = client.submit_batch([Mint(1, 1, 1), Mint(1, 1, 1)])
        assert [result.status for result in results] == ["unknown"] * 2
        with pytest.raises(UnavailableError):
            client.get_account(1)


def test_role_that_is_too_low_raises(cluster, accounts):
    token = cluster.run_command("token", "create", "--name", "python-pay", "--role", "pay")
    with Client(cluster.urls, token) as client, pytest.raises(ApiError) as caught:
        client.submit(Mint(accounts[0], 1, 1))
    assert (caught.value.status, caught.value.code) == (403, "forbidden")
