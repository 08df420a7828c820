"""Concurrent calls share requests, but not errors, and reads keep P4."""

import itertools
import json

import pytest
from servers import Handler, create_operation, create_transfer, wait_until


def get_outcomes(results):
    return [result.get("status") or result["error"] for result in results]


@pytest.mark.parametrize("method", ["submit", "get_account", "get_payment"])
def test_concurrent_calls_share_requests(cluster, start_driver, start_proxy, accounts, method):
    transfers, item_counts = [create_transfer(accounts) for _ in range(300)], []

    def wait_for_all_calls(handler):
        """Keeps the calls concurrent, however slowly a loaded machine starts them."""
        (items,) = json.loads(handler.body).values() if handler.body else [handler.path.split(",")]
        item_counts.append(len(items))
        wait_until(lambda: sum(item_counts) >= 300)
        handler.forward_reply()

    proxy = start_proxy(itertools.repeat(wait_for_all_calls))
    expected = [transfer["id"] for transfer in transfers]
    arguments = [{"operation": transfer} for transfer in transfers]
    if method == "get_account":
        expected = list(accounts) * 150
        arguments = [{"account": account} for account in expected]
    elif method == "get_payment":
        cluster.commit_operations(*transfers)
        arguments = [{"id": id} for id in expected]
    values = start_driver([proxy.url]).run_commands(
        [{"method": method} | item for item in arguments]
    )
    assert [value["id"] for value in values] == expected
    assert len(proxy.requests) <= 150


@pytest.mark.parametrize("loses_replies", [False, True])
def test_invalid_and_forbidden_rows_fail_alone(
    cluster, start_driver, start_proxy, accounts, pay_token, loses_replies
):
    operations, expected = [create_transfer(accounts) for _ in range(40)], ["committed"] * 40
    operations[7], expected[7] = create_transfer(accounts, 0), "invalid"
    operations[8], expected[8] = create_transfer(accounts) | {"id": "x" * 256}, "invalid"
    for index in (20, 33):
        operations[index] = create_operation("mint", to=accounts[1], amount="1000", asset=1)
        expected[index] = "unknown" if loses_replies else "forbidden"
    sent_ids = set()

    def lose_first_reply_of_each_row(handler):
        ids = {row["id"] for row in operations if row["id"].encode() in handler.body}
        is_retry = ids <= sent_ids
        sent_ids.update(ids)
        (handler.forward_reply if is_retry else handler.forward_request)()

    proxy = start_proxy(itertools.repeat(lose_first_reply_of_each_row) if loses_replies else ())
    results = start_driver([proxy.url], token=pay_token).submit_operations(operations)
    assert get_outcomes(results) == expected
    assert cluster.get_balance(accounts[1]) == 36


def test_invalid_lookup_fails_alone(cluster, start_driver, accounts):
    cluster.commit_operations(transfer := create_transfer(accounts))
    ids = [transfer["id"]] * 10 + ["x" * 256] + [transfer["id"]] * 10
    payments = start_driver().run_commands([{"method": "get_payment", "id": id} for id in ids])
    assert payments.pop(10) in (None, {"error": "invalid_request"})
    assert get_outcomes(payments) == ["committed"] * 20


@pytest.mark.parametrize("is_retry_rejected", [False, True])
@pytest.mark.parametrize("method", ["submit", "get_payment"])
def test_only_the_unanswered_part_of_a_request_is_retried(
    cluster, start_driver, start_proxy, accounts, method, is_retry_rejected
):
    """libraries-6. An unanswered ID is neither missing, nor known to be unsubmitted."""
    transfers, sent_ids, preferences = [create_transfer(accounts) for _ in range(40)], [], []
    ids = [transfer["id"] for transfer in transfers]
    slow_ids = {ids[7], ids[8], ids[30]}
    if method == "get_payment":
        cluster.commit_operations(*transfers)

    def withhold_first_answer_of_slow_ids(handler):
        preferences.append(handler.headers["Prefer"])
        request_ids = [id for id in ids if id.encode() in handler.body]
        withheld_ids = slow_ids.intersection(request_ids).difference(sent_ids)
        is_retry = not set(sent_ids).isdisjoint(request_ids)
        sent_ids.extend(request_ids)
        if is_retry and is_retry_rejected:
            return handler.send_reply(401, b'{"code": "invalid_token"}')
        reply = json.loads(handler.forward_request()[1])
        for row in reply.get("results", ()):
            if row["id"] in withheld_ids:
                del row["block"]
                row["status"] = "unknown"
        if method == "get_payment":
            reply["payments"] = [row for row in reply["payments"] if row["id"] not in withheld_ids]
            reply["unanswered"] = list(withheld_ids)
        handler.send_reply(200, json.dumps(reply).encode())

    proxy = start_proxy(itertools.repeat(withhold_first_answer_of_slow_ids))
    results = start_driver([proxy.url], attempt_timeout=30).run_commands(
        [{"method": method, "operation": row, "id": row["id"]} for row in transfers]
    )
    failure = "unknown" if method == "submit" else "invalid_token"
    failed_ids = slow_ids if is_retry_rejected else ()
    assert get_outcomes(results) == [failure if id in failed_ids else "committed" for id in ids]
    assert [result.get("id", id) for result, id in zip(results, ids, strict=True)] == ids
    assert sorted(sent_ids) == sorted([*ids, *slow_ids])
    assert all(0 < float(text.removeprefix("wait=")) <= 24 for text in preferences)


def test_batch_above_the_limit_of_a_proxy_is_split(cluster, start_driver, start_proxy, accounts):
    def limit_body_size(handler):
        if len(handler.body) > 2000:
            return handler.send_reply(413, b"<html>")
        handler.forward_reply()

    driver = start_driver([start_proxy(itertools.repeat(limit_body_size)).url])
    results = driver.submit_operations(create_transfer(accounts) for _ in range(60))
    assert get_outcomes(results) == ["committed"] * 60
    assert cluster.get_balance(accounts[1]) == 60


def test_default_read_includes_the_commit_of_another_client(cluster, start_driver, accounts):
    driver = start_driver(cluster.urls[1:])
    for balance in range(1, 6):
        cluster.commit_operations(create_transfer(accounts))
        assert driver.call_method("get_account", account=accounts[1])["balance"] == str(balance)


@pytest.mark.parametrize("source", ["submit", "get_payment"])
def test_monotonic_read_requires_the_newest_seen_block(
    cluster, start_driver, accounts, start_proxy, source
):
    transfer, parameters = create_transfer(accounts), []

    def record_request(handler):
        parameters.append(handler.path + handler.body.decode())
        handler.forward_reply()

    proxy = start_proxy([Handler.forward_reply, record_request])
    driver = start_driver([proxy.url], monotonic_reads=True)
    if source == "get_payment":
        cluster.commit_operations(transfer)
    block = driver.call_method(source, operation=transfer, id=transfer["id"])["block"]
    assert driver.call_method("get_account", account=accounts[1])["balance"] == "1"
    assert parameters[0].partition("min_block")[2].strip('=":} ') == str(block)


def create_payer_token(cluster, payer):
    name = f"payer-{payer}"
    ranges = ["--debit-accounts", payer, "--read-accounts", payer, "--namespace", "payers"]
    return name, cluster.run_command("token", "create", "--name", name, "--role", "pay", *ranges)


def test_merged_calls_outside_the_ranges_fail_alone(cluster, start_driver, accounts):
    payer, payee = accounts
    name, token = create_payer_token(cluster, payer)
    driver = start_driver(token=token)
    operations, expected = [create_transfer(accounts) for _ in range(20)], ["committed"] * 20
    for index in (3, 17):
        operations[index], expected[index] = (
            create_transfer((payee, payer)),
            "account_not_permitted",
        )
    assert get_outcomes(driver.submit_operations(operations)) == expected

    # Only the payee's owner may refund.
    refund = {"type": "refund", "key": "refund-1", "payment_id": operations[0]["id"]}
    refusal, commit = driver.submit_operations([refund, create_transfer(accounts)])
    assert (refusal["status"], refusal["reason"]) == ("invalid", "account_not_permitted")
    assert commit["status"] == "committed"
    assert cluster.get_balance(payee) == 19

    cluster.commit_operations(mint := create_operation("mint", to=payee, amount="1", asset=1))
    reads = [{"method": "get_account", "account": id} for id in accounts]
    reads += [{"method": "get_payment", "id": row["id"]} for row in (operations[0], mint)]
    own_account, hidden_account, own_payment, hidden_payment = driver.run_commands(reads)
    assert (own_account["balance"], own_payment["actor"]) == ("999981", name)
    assert (hidden_account, hidden_payment) == (None, None)
