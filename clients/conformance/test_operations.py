"""Every operation and read, compared with the gateway's own JSON."""

import json
import time
import uuid
from datetime import UTC, datetime, timedelta

from drivers import CLIENTS_DIRECTORY
from servers import create_leg, create_operation, create_transfer, generate_account_id

LARGE_AMOUNT = 2**62 + 1
ANNOTATIONS = {"code": 65535, "reference": str(2**128 - 1), "memo": 'é "<\\ufffd>" 💶\n'}
LIMITS = {
    "floor": str(-(2**62) - 1),
    "ceiling": str(2**63 - 3),
    "debits_frozen": False,
    "credits_frozen": False,
    "utc_offset_seconds": -3600,
    "debit_count_per_day": 1001,
    "credit_count_per_day": 1002,
    **{
        f"{side}_cap_per_{period}": str(2**63 - 1 - len(side + period))
        for side in ("debit", "credit")
        for period in ("block", "day", "month")
    },
}


def normalize_value(value, name=""):
    """Drops what a library may omit or fill in: empty fields, leg indices, and microseconds."""
    if isinstance(value, list):
        return list(map(normalize_value, value))
    if isinstance(value, dict):
        fields = {name: normalize_value(field, name) for name, field in value.items()}
        return {name: field for name, field in fields.items() if field and name != "leg_indices"}
    if name in ("timestamp", "expires_at") and value:
        return datetime.fromisoformat(value).isoformat(timespec="milliseconds")
    return int(value) if value and "_count_" in name else value


def assert_equivalent(actual, expected, ignored_field=None):
    actual, expected = normalize_value(actual), normalize_value(expected)
    if ignored_field:
        del actual[ignored_field], expected[ignored_field]
    assert actual == expected


def test_derive_id_matches_the_vectors(start_driver):
    vectors = json.loads((CLIENTS_DIRECTORY / "conformance/derive_id.json").read_bytes())
    commands = [{"method": "derive_id", **vector, "id": ""} for vector in vectors]
    actual = [id if isinstance(id, str) else None for id in start_driver().run_commands(commands)]
    assert actual == [vector["id"] for vector in vectors]


def test_generated_ids_are_distinct_and_have_the_time(start_driver):
    start_milliseconds = time.time_ns() // 10**6
    ids = set(map(uuid.UUID, start_driver().run_commands([{"method": "generate_id"}] * 200)))
    assert (len(ids), {id.version for id in ids}) == (200, {7})
    assert all(start_milliseconds <= id.int >> 80 <= time.time_ns() // 10**6 for id in ids)


def test_every_operation_and_read_is_exact(cluster, start_driver):
    driver, payer, payee = start_driver(), generate_account_id(), generate_account_id()
    notes = ANNOTATIONS | {"reference": str(uuid.uuid4().int | 2**127)}
    expires_at = (datetime.now(UTC) + timedelta(hours=1)).isoformat(timespec="seconds")
    leg = create_leg(payer, payee, 100)
    holds = [
        create_operation("hold", **leg, expires_in_seconds=900, **notes),
        create_operation("hold", **{"from": payer}, amount="50", asset=1, expires_at=expires_at),
    ]
    large_leg = create_leg(payer, payee, LARGE_AMOUNT)
    transfer = create_operation("transfer", legs=[large_leg, leg], **notes)
    transfer["id"] += "/../ü?"
    settlement = {"key": "key", **notes}
    operations = [
        create_operation("create_account", account=payer, asset=1, reference="7", **LIMITS),
        create_operation("create_account", account=payee, asset=1),
        create_operation("mint", to=payer, amount=str(LARGE_AMOUNT + 1000), asset=1, **notes),
        transfer,
        *holds,
        {"type": "capture", "hold_id": holds[0]["id"], "amount": "30", "release_remainder": True}
        | {"to": payee, "extra_legs": [create_leg(payee, payer, 2)], **settlement},
        {"type": "void", "hold_id": holds[1]["id"], **settlement},
        {"type": "refund", "payment_id": transfer["id"], **settlement}
        | {"legs": [{"leg": 0, "amount": str(2**60 + 1)}, {"leg": 1}]},
        create_operation("burn", **{"from": payee}, amount="3", asset=1, **notes),
        create_operation("sweep", **{"from": payee}, to=payer, asset=1, keep="1", max_amount="9"),
        create_operation(
            "update_account",
            account=payer,
            debit_cap_per_day=None,
            credit_cap_per_block="0",
            floor="0",
            debits_frozen=True,
        ),
    ]
    first_block = None
    for operation in operations:
        result = driver.submit_operation(operation)
        assert result["status"] == "committed", result
        first_block = first_block or result["block"]
        # The repeat would get `id_conflict` if the library had changed the content.
        (repeat,) = cluster.call_api("/v1/operations", {"operations": [operation]})["results"]
        assert_equivalent(result | {"replayed": True}, repeat)
        ids = [result.get("id") or result["settlement_id"]]
        (expected,) = cluster.call_api("/v1/payments/lookup", {"ids": ids})["payments"]
        assert_equivalent(driver.call_method("get_payment", id=ids[0]), expected)
        expected = cluster.call_api(f"/v1/accounts/{payer}")
        assert_equivalent(driver.call_method("get_account", account=payer), expected, "block")

    refusal = driver.submit_operation(create_transfer((payer, payee)))
    assert (refusal["status"], refusal["reason"], refusal["account"]) == (
        "refused",
        "account_frozen",
        payer,
    )
    assert driver.submit_operation(create_operation("cancel"))["reason"] == "cancelled"
    assert driver.call_method("get_account", account=generate_account_id()) is None
    assert driver.call_method("get_payment", id="never submitted") is None
    assert driver.call_method("list_assets") == cluster.call_api("/v1/assets")["assets"]

    settlements = driver.call_method("list_settlements", id=transfer["id"])
    assert [leg["remainder"] for leg in settlements["legs"]] == [str(2**62 - 2**60), "0"]
    assert [item["settlement_type"] for item in settlements["settlements"]] == ["refund"]
    expected = cluster.call_api(f"/v1/payments?reference={notes['reference']}")["payments"]
    assert len(expected) > 3
    assert_equivalent(driver.call_method("find_payments", reference=notes["reference"]), expected)
    balance = driver.call_method("get_balance", account=payer, block=first_block)
    assert int(balance) == 0
    balance = driver.call_method("get_balance", account=payer, block=refusal["block"])
    assert int(balance) == cluster.get_balance(payer)

    expected = cluster.call_api(f"/v1/accounts/{payer}/entries?limit=6")["entries"]
    page = driver.call_method("list_entries", account=payer, limit=3)
    next_page = driver.call_method(
        "list_entries", account=payer, limit=3, cursor=page["next_cursor"]
    )
    assert_equivalent(page["entries"] + next_page["entries"], expected)

    actual, expected, start, query = [], [], {"block": first_block}, f"from_block={first_block}"
    while len(actual) < len(operations):
        page = driver.call_method("read_feed", limit=5, **start)
        actual += page["operations"]
        start = {"cursor": page["next_cursor"]}
    while len(expected) < len(actual):
        page = cluster.call_api(f"/v1/feed?{query}")
        expected += page["operations"]
        query = f"cursor={page['next_cursor']}"
    assert_equivalent(actual, expected[: len(actual)])


def test_feed_partitions_have_each_operation_once(start_driver, accounts):
    driver, transfers = start_driver(), [create_transfer(accounts) for _ in range(50)]
    blocks = [result["block"] for result in driver.submit_operations(transfers)]
    counts = [0, 0]
    for index in range(2):
        start, page = {"block": min(blocks)}, {"block": 0}
        while page["block"] < max(blocks):
            page = driver.call_method("read_feed", limit=10, partition=[index, 2], **start)
            counts[index] += sum(
                item.get("legs") == transfers[0]["legs"] for item in page["operations"]
            )
            start = {"cursor": page["next_cursor"]}
    assert (sum(counts), min(counts) > 0) == (50, True)
