"""Answers that must not depend on what a credential's read ranges hide."""

import pytest

from harness.checks import check_promise, require_condition
from harness.operations import build_hold, build_operation, build_transfer
from harness.small_ledger import start_archived_ledger, start_small_ledger

pytestmark = pytest.mark.resources(seconds=5, core_count=1, memory_gib=0.5)

HIDDEN_AMOUNT = 987_654_321
MAX_AMOUNT = 2**63 - 1


def start_scoped_ledger(namespace):
    """Returns the cluster, and a token that may debit and read only the empty account 66."""
    cluster = start_small_ledger({7: HIDDEN_AMOUNT, 8: 0, 66: 0})
    options = ["--debit-accounts", 66, "--read-accounts", 66, "--namespace", namespace]
    return cluster, cluster.create_token("shop", "pay", *options)


def require_hidden(cluster, token, path):
    status, reply = cluster.send_request(path, token=token)
    require_condition(status == 404, f"{path}: expected status 404, got {status} {reply}")


def test_refusal_does_not_depend_on_a_hidden_balance():
    """scopes-17"""
    cluster, token = start_scoped_ledger("shop")
    require_hidden(cluster, token, "/v1/accounts/7")
    amounts = [MAX_AMOUNT - HIDDEN_AMOUNT, MAX_AMOUNT - HIDDEN_AMOUNT + 1]
    transfers = [build_transfer(66, 7, amount=str(amount)) for amount in amounts]
    reasons = [cluster.submit_operations([row], token=token)[0]["reason"] for row in transfers]
    check_promise(reasons[0] == reasons[1], f"the amounts {amounts} got the reasons {reasons}")


@pytest.mark.known_bug("scopes-17")
def test_refusal_by_two_payees_does_not_depend_on_a_hidden_balance():
    """Account 9 refuses every probe, so no probe can pay."""
    cluster = start_small_ledger({7: 40, 9: 0, 66: 1000})
    ceilings = {"7": "100", "9": "0"}
    cluster.commit_operations(
        [build_operation("update_account", account=id, ceiling=ceilings[id]) for id in ceilings]
    )
    options = ["--debit-accounts", 66, "--read-accounts", 66, "--namespace", "shop"]
    token, results = cluster.create_token("shop", "pay", *options), []
    for amount in (60, 61):
        legs = [{"from": "66", "to": to, "amount": amount, "asset": 1} for to in ceilings]
        results += cluster.submit_operations([build_operation("transfer", legs=legs)], token=token)
    require_condition({it["status"] for it in results} == {"refused"}, f"got {results}")
    refusals = [(result["reason"], result.get("account")) for result in results]
    check_promise(refusals[0] == refusals[1], f"the amounts 60 and 61 got {refusals}")


def test_denied_refund_of_a_capture_is_not_found_only_for_another_namespace():
    """final-1"""
    cluster, token = start_scoped_ledger("shop")
    parents = {"shop": (403, "account_not_permitted"), "other": (404, "payment_not_found")}
    for namespace, expected in parents.items():
        owner = cluster.create_token(f"{namespace}-owner", "pay", "--namespace", namespace)
        hold = build_hold(7, 5, to="8") | {"id": "order"}
        require_condition(
            cluster.submit_operations([hold], token=owner)[0]["status"] == "committed", "no hold"
        )
        path = "/v1/payments/order/captures"
        status, capture = cluster.send_request(path, {}, key="shipment", token=owner)
        require_condition(status == 201, f"{path}: expected status 201, got {status} {capture}")
        path = f"/v1/payments/{capture['settlement_id']}/refunds"
        status, reply = cluster.send_request(path, {}, key="return", token=token)
        actual = (status, reply.get("code"))
        check_promise(actual == expected, f"{namespace}: expected {expected}, got {actual}")


def test_repeated_settlement_key_reveals_no_hidden_amount():
    """clocks-5"""
    cluster, token = start_scoped_ledger("global")
    hold = build_hold(7, HIDDEN_AMOUNT, to="8")
    parents = {"voids": hold, "captures": hold}
    parents["refunds"] = build_transfer(8, 7, amount=HIDDEN_AMOUNT)
    leaks = {}
    for route, parent in parents.items():
        cluster.commit_operations([parent | {"id": route}])
        path = f"/v1/payments/{route}/{route}"
        status, reply = cluster.send_request(path, {}, key="full")
        require_condition(status == 201, f"{path}: expected status 201, got {status} {reply}")
        require_hidden(cluster, token, f"/v1/payments/{route}")
        status, reply = cluster.send_request(path, {}, key="full", token=token)
        require_condition(0 < status < 500, f"{path}: got status {status} {reply}")
        if str(HIDDEN_AMOUNT) in str(reply):
            leaks[route] = reply
    check_promise(not leaks, f"expected no amount, got {leaks}")


def test_cancel_reveals_no_hidden_outcome():
    """scopes-13"""
    cluster, token = start_scoped_ledger("global")
    sweep = {"id": "sweep", "type": "sweep", "from": "7", "to": "8", "asset": 1}
    cluster.commit_operations([sweep])
    (refusal,) = cluster.submit_operations([build_transfer(7, 8, id="refusal")])
    require_condition(refusal.get("account") == "7", f"expected a refusal by 7, got {refusal}")
    leaks = []
    for path in ("/v1/payments/sweep", "/v1/payments/refusal"):
        require_hidden(cluster, token, path)
        status, reply = cluster.send_request(f"{path}/cancel", method="POST", token=token)
        require_condition(0 < status < 500, f"{path}/cancel: got status {status} {reply}")
        if "amount" in reply or "account" in reply:
            leaks.append(reply)
    check_promise(not leaks, f"expected no amount or account, got {leaks}")


@pytest.mark.known_bug("listed-17")
def test_reader_of_the_archive_gets_no_memo():
    cluster, archive = start_archived_ledger({7: 100, 8: 0})
    memo = "invoice of a clinic"
    cluster.commit_operations([build_transfer(7, 8, memo=memo)])
    cluster.run_command("backup", "create")
    cluster.kill_nodes(1)
    files = (path for path in archive.rglob("*") if path.is_file())
    names = [path.name for path in files if memo.encode() in path.read_bytes()]
    check_promise(not names, f"the objects {names} have the memo in plain text")
