"""Reads of past operations."""

import json
from datetime import UTC, datetime, timedelta

import pytest
from conftest import run_command

from mergeledger import ApiError, Client, Leg, Transfer, derive_uuid


def test_feed_resumes_from_its_cursor(client, accounts):
    transfers = [Transfer([Leg(*accounts, amount, 1)]) for amount in (1, 2, 3)]
    first_block = min(result.block for result in client.submit_batch(transfers))
    first_page = client.read_feed(from_block=first_block, limit=2)
    second_page = client.read_feed(first_page.next_cursor)
    operations = first_page.operations + second_page.operations
    expected = sorted(str(derive_uuid(transfer.id)) for transfer in transfers)
    assert sorted(operation.result.id for operation in operations) == expected
    assert client.read_feed(second_page.next_cursor, wait=1).operations == []

    timestamp = client.get_payment(operations[0].result.id).timestamp
    assert timestamp == operations[0].timestamp
    assert abs(datetime.now(UTC) - timestamp) < timedelta(minutes=10)


def test_entries_balances_and_references(client, accounts):
    payer, payee = accounts
    transfer = Transfer([Leg(payer, payee, 30, 1)], reference=2**127 + payer)
    block = client.submit(transfer).block
    first_page = client.list_entries(payer, limit=1)
    second_page = client.list_entries(payer, cursor=first_page.next_cursor)
    debit, mint = first_page.entries + second_page.entries
    assert (debit.amount, debit.counterparty, debit.block) == (-30, payee, block)
    assert (mint.type, mint.amount, second_page.next_cursor) == ("mint", 100, None)
    assert client.list_entries(payer, from_time=debit.timestamp).entries == [debit]
    assert client.get_balance(payer, at_block=block) == 70
    assert client.get_balance(payer, at_time=debit.timestamp) == 100
    with pytest.raises(ApiError, match="422 period_not_closed"):
        client.get_balance(payer, at_time=debit.timestamp.replace(year=9996))

    client.submit_batch(Transfer(transfer.legs, reference=transfer.reference) for _ in range(150))
    ids = [payment.result.id for payment in client.find_payments(transfer.reference)]
    assert (len(ids), len(set(ids)), ids[-1]) == (151, 151, transfer.id)


def test_missing_indexer_is_not_retried(tmp_path):
    try:
        output = run_command("--json", "local", "start", "--directory", tmp_path, "--nodes", 1)
        manifest = json.loads(output)
        with pytest.raises(ApiError, match="needs an indexer"):
            Client(manifest["nodes"][0]["http_url"], manifest["token"]).list_entries(1)
    finally:
        run_command("local", "stop", "--directory", tmp_path)


def test_listed_settlement_has_its_timestamp(client, accounts):
    payment = client.submit(Transfer([Leg(*accounts, 10, 1)]))
    refunds = [client.refund_payment(payment.id, key=key, amount=1) for key in "ab"]
    actual = [item.timestamp for item in client.list_settlements(payment.id).settlements]
    assert actual == [client.get_payment(refund.id).timestamp for refund in refunds]
