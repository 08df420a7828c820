"""Operations that conflict over a remainder, a limit or an ID."""

import uuid

import pytest

from harness.checks import check_promise, require_condition, wait_until
from harness.indexers import Indexer, wait_for_index
from harness.operations import build_daily_cap, build_hold, build_operation, build_transfer
from harness.small_ledger import start_small_ledger

pytestmark = pytest.mark.resources(seconds=5, core_count=1, memory_gib=0.5)


def test_valid_capture_commits_after_refused_ones():
    cluster, frozen_payees = start_small_ledger({1: 100, 2: 0}, shard_count=1), range(10, 20)
    cluster.create_accounts(*frozen_payees, credits_frozen=True)
    cluster.commit_operations([build_hold(1, 100, id="hold")])
    capture = {"type": "capture", "hold_id": "hold"}
    captures = [capture | {"key": f"to-{payee}", "to": payee} for payee in [*frozen_payees, 2]]
    outcomes = [row.get("reason") or row["status"] for row in cluster.submit_operations(captures)]
    require_condition(outcomes[-1] in ("committed", "contended"), f"the outcomes are {outcomes}")
    check_promise(outcomes[-1] == "committed", f"the outcomes are {outcomes}")


def test_cap_that_one_block_removes_and_adds_has_no_usage():
    """Either order of the updates is valid. Where the cap remains, the removal was first."""
    cluster, accounts = start_small_ledger({1: 0}, shard_count=1), range(10, 74)
    cluster.create_accounts(*accounts, floor="-1000", **build_daily_cap(1))
    cluster.commit_operations([build_transfer(account, 1) for account in accounts])
    cluster.commit_operations(
        [
            build_operation("update_account", id=str(uuid.uuid4()), account=account, **patch)
            for account in accounts
            for patch in ({"debit_cap_per_day": None}, {"debit_cap_per_day": "1"})
        ]
    )
    usages = {cluster.fetch_json(f"/v1/accounts/{it}")["debited_this_day"] for it in accounts}
    require_condition(usages != {None}, "every account's removal was last")
    check_promise(usages <= {None, "0"}, f"expected debited_this_day 0, got {usages}")


def expire_colliding_holds(cluster, shares_block):
    """The two hold IDs are the result of a search for equal expiry IDs."""
    amounts = {
        "536f6657-dee4-4abc-be4b-a423396cfeb8": 30,
        "7826cf24-979b-4abc-be4b-a423396cfeb8": 40,
    }
    fields = {"expires_in_seconds": 1, "reference": 5}
    holds = [build_hold(7, amount, id=hold_id, **fields) for hold_id, amount in amounts.items()]
    for batch in [holds] if shares_block else [[hold] for hold in holds]:
        cluster.commit_operations(batch)
    wait_until(lambda: cluster.fetch_json("/v1/accounts/7")["held"] == "0", 60, "both expiries")


def check_search_has_both_expiries(shares_block):
    cluster = start_small_ledger({7: 100})
    Indexer(cluster)
    expire_colliding_holds(cluster, shares_block)
    wait_for_index(cluster)
    payments = cluster.fetch_json("/v1/payments?reference=5")["payments"]
    actual = sorted(row["amount"] for row in payments if row["type"] == "expiry")
    check_promise(actual == ["30", "40"], f"expected expiries of 30 and 40, got {actual}")


def test_search_by_reference_has_both_expiries_of_one_id():
    check_search_has_both_expiries(shares_block=False)


def test_search_by_reference_has_both_expiries_of_one_id_and_block():
    check_search_has_both_expiries(shares_block=True)


@pytest.mark.known_bug("scopes-3")
def test_feed_has_distinct_ids_for_two_expiries():
    cluster = start_small_ledger({7: 100})
    expire_colliding_holds(cluster, shares_block=False)

    def list_expiry_ids():
        operations = cluster.fetch_json("/v1/feed")["operations"]
        return [row["id"] for row in operations if row["type"] == "expiry"]

    wait_until(lambda: len(list_expiry_ids()) == 2, 60, "both expiries in the feed")
    check_promise(len(set(list_expiry_ids())) == 2, "both expiries have one ID")
