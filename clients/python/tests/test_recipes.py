"""The manual's recipes, which hold their own assertions, and their reruns, races and refusals."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from types import ModuleType

import pytest
from conftest import ACCOUNT_IDS

from mergeledger import Client, CreateAccount, Hold, Leg, Mint, Transfer, UpdateAccount, generate_id

CREATED_AT = 1_798_761_600_000


@pytest.fixture(scope="module")
def recipes(cluster):
    text = (Path(__file__).parents[3] / "docs" / "recipes.md").read_text()
    blocks = re.findall(r"^```python\n(.*?)^```", text, re.DOTALL | re.MULTILINE)
    assert len(blocks) == text.count("\n## ") + 1
    module = ModuleType("recipes")
    with Client(cluster.urls, cluster.token) as module.client:
        exec("\n".join(blocks), vars(module))
        yield module


def commit_hold(recipes, payer, amount):
    return recipes.commit_operation(CREATED_AT, generate_id(), Hold(payer, amount, 1, 900)).id


def commit_transfer(recipes, payer, payee, amount):
    return recipes.commit_operation(
        CREATED_AT, generate_id(), Transfer([Leg(payer, payee, amount, 1)])
    ).id


def get_balances(client, *account_ids):
    return [account.balance for account in client.get_accounts(account_ids)]


@contextmanager
def freeze_credits(client, account):
    client.submit(UpdateAccount(account, credits_frozen=True))
    yield
    client.submit(UpdateAccount(account, credits_frozen=False))


def test_capture_and_release_race_and_retry_with_new_keys(recipes, client, accounts):
    customer, merchant = accounts
    hold = commit_hold(recipes, customer, 100)
    steps = [recipes.commit_refund, partial(recipes.commit_capture, to_account=merchant)]
    for expected_error_count in [1, 2]:
        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(step, generate_id(), hold) for step in steps]
        reasons = [error.result.reason for future in futures if (error := future.exception())]
        assert reasons == ["exceeds_payment"] * expected_error_count
    assert sorted(get_balances(client, *accounts)) == [0, 100]
    assert client.get_account(customer).held == 0


def test_capture_cannot_exceed_its_hold(recipes, client, accounts):
    customer, merchant = accounts
    hold = commit_hold(recipes, customer, 20)
    with pytest.raises(recipes.NotCommittedError, match="amount 25 exceeds the remainder 20"):
        recipes.commit_capture("a", hold, to_account=merchant, amount=25)
    recipes.commit_capture("a", hold, to_account=merchant, amount=20)
    assert get_balances(client, *accounts) == [80, 20]


def test_refused_hold_cannot_be_released(recipes, client, accounts):
    with pytest.raises(recipes.NotCommittedError, match="insufficient_funds") as refusal:
        commit_hold(recipes, accounts[0], 2000)
    with pytest.raises(recipes.NotCommittedError, match="payment_not_settleable"):
        recipes.commit_refund("a", refusal.value.result.id)
    with pytest.raises(recipes.NotCommittedError, match="payment_not_found"):
        recipes.commit_refund("a", generate_id())
    assert get_balances(client, *accounts) == [100, 0]


def test_second_refund_cannot_exceed_the_order(recipes, client, accounts):
    order = commit_transfer(recipes, *accounts, 10)
    commit_transfer(recipes, *accounts, 90)
    recipes.commit_refund("a", order, amount=4)
    with pytest.raises(recipes.NotCommittedError, match="exceeds_payment"):
        recipes.commit_refund("b", order, amount=50)
    with pytest.raises(recipes.NotCommittedError, match="id_conflict"):
        recipes.commit_refund("a", order, amount=5)
    assert get_balances(client, *accounts) == [4, 96]


@pytest.mark.parametrize("name", ["refund", "sweep", "close"])
def test_refused_step_is_repeated_and_commits_once(recipes, client, accounts, name):
    customer, merchant = accounts
    order = commit_transfer(recipes, customer, merchant, 30)
    run_step = {
        "refund": partial(recipes.commit_refund, "a", order, amount=10),
        "sweep": partial(recipes.sweep_account, CREATED_AT, generate_id(), merchant, customer),
        "close": partial(recipes.close_account, CREATED_AT, merchant, customer),
    }[name]
    with freeze_credits(client, customer):
        for _ in range(2):
            with pytest.raises(recipes.NotCommittedError, match="account_frozen"):
                run_step()
    with ThreadPoolExecutor() as pool:
        for future in [pool.submit(run_step) for _ in range(3)]:
            future.result()
    client.submit(Mint(merchant, 5, 1))
    run_step()
    assert client.get_account(customer).balance == (80 if name == "refund" else 100)


def test_payroll_rerun_pays_only_the_refused_salaries(recipes, client, accounts):
    salaries = dict.fromkeys(accounts, 10)
    with freeze_credits(client, accounts[1]):
        assert [result.account for result in recipes.pay_salaries(CREATED_AT, "02", salaries)] == [
            accounts[1]
        ]
    for _ in range(2):
        assert recipes.pay_salaries(CREATED_AT, "02", salaries) == []
    assert get_balances(client, *accounts) == [110, 10]


def test_void_releases_only_the_remainder_also_of_a_frozen_account(recipes, client, accounts):
    customer, merchant = accounts
    holds = [commit_hold(recipes, customer, 20) for _ in range(4)]
    recipes.commit_capture("a", holds[0], to_account=merchant)
    recipes.commit_capture("a", holds[1], to_account=merchant, amount=5)
    client.submit(UpdateAccount(customer, credits_frozen=True, debits_frozen=True))
    for _ in range(2):
        assert [recipes.void_hold(hold) for hold in holds[:3]] == [0, 15, 20]
        account = client.get_account(customer)
        assert (account.balance, account.held, account.available) == (75, 20, 55)
    with pytest.raises(recipes.NotCommittedError, match="payment_not_found"):
        recipes.void_hold(generate_id())


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_closing_leaves_held_money_to_the_merchant(
    recipes, client, accounts, monkeypatch, is_concurrent
):
    (customer, payout_account), merchant = accounts, next(ACCOUNT_IDS)
    client.submit(CreateAccount(merchant, 1))
    hold, commit_operation = Hold(customer, 80, 1, 900), recipes.commit_operation

    def submit_hold_before_sweep(created_at, key, operation):
        if isinstance(operation, recipes.Sweep):
            client.submit(hold)
        return commit_operation(created_at, key, operation)

    monkeypatch.setattr(recipes, "commit_operation", submit_hold_before_sweep)
    if not is_concurrent:
        client.submit(hold)
    for _ in range(2):
        assert recipes.close_account(CREATED_AT, customer, payout_account) == 80
    recipes.commit_capture("a", hold.id, to_account=merchant, amount=70, release_remainder=True)
    assert recipes.close_account(CREATED_AT, customer, payout_account) == 0
    assert get_balances(client, *accounts, merchant) == [0, 30, 70]
    assert client.get_account(customer).ceiling == 0


def test_closing_pays_out_once_after_a_crash_at_each_write(recipes, client, accounts, monkeypatch):
    customer, payout_account = accounts
    recipes.commit_refund("a", commit_hold(recipes, customer, 20))
    send_request, sent_writes = recipes.client._core._transport.send_request, set()

    async def crash_after_new_write(path, body, *arguments, **options):
        reply = await send_request(path, body, *arguments, **options)
        if body is not None and (path, body) not in sent_writes:
            sent_writes.add((path, body))
            raise InterruptedError
        return reply

    monkeypatch.setattr(recipes.client._core._transport, "send_request", crash_after_new_write)
    for _ in range(3):
        with pytest.raises(InterruptedError):
            recipes.close_account(CREATED_AT, customer, payout_account)
    assert recipes.close_account(CREATED_AT, customer, payout_account) == 0
    assert get_balances(client, *accounts) == [0, 100]


def test_closing_finishes_after_an_unfreeze_and_a_later_credit(recipes, client, accounts):
    customer, payout_account = accounts
    freeze = UpdateAccount(customer, credits_frozen=True)
    recipes.commit_operation(CREATED_AT, f"close-{customer}-freeze", freeze)
    recipes.sweep_account(CREATED_AT, f"close-{customer}-payout", customer, payout_account)
    client.submit(UpdateAccount(customer, credits_frozen=False))
    client.submit(Mint(customer, 7, 1))
    for _ in range(2):
        assert recipes.close_account(CREATED_AT, customer, payout_account) == 0
        assert get_balances(client, *accounts) == [0, 107]
    assert client.get_account(customer).credits_frozen


def test_closing_sets_the_limits_of_a_reopened_account(recipes, client, accounts):
    customer, payout_account = accounts
    assert recipes.close_account(CREATED_AT, customer, payout_account) == 0
    reopening = UpdateAccount(customer, floor=-500, ceiling=500, debits_frozen=False)
    assert client.submit(reopening).status == "committed"
    assert recipes.close_account(CREATED_AT, customer, payout_account) == 0
    account = client.get_account(customer)
    assert (account.floor, account.ceiling, account.debits_frozen) == (0, 0, True)
