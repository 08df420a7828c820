"""Holds, batched settlements, daily counts and lookups."""

import time
from datetime import UTC, datetime, timedelta

import pytest

from mergeledger import Capture, Hold, Leg, Refund, Transfer, UpdateAccount, Void, derive_uuid


def test_hold_is_captured_voided_and_refunded_in_batches(client, accounts):
    payer, payee = accounts
    hold = Hold(payer, 60, 1, expires_in_seconds=900, to_account=payee, code=7, reference=9)
    assert client.submit(hold).status == "committed"
    account, payment = client.get_account(payer), client.get_payment(hold.id)
    assert (account.balance, account.held, account.available) == (100, 60, 40)
    assert (payment.state, payment.remainder) == ("open", 60)
    assert payment.expires_at == payment.timestamp + timedelta(seconds=900)

    captures = [Capture(hold.id, amount=10, key=key) for key in "ab"]
    first, second, excess = client.submit_batch([*captures, Capture(hold.id, amount=61)])
    assert [(result.key, result.amount) for result in (first, second)] == [("a", 10), ("b", 10)]
    assert (excess.status, excess.reason, excess.id) == ("refused", "exceeds_payment", "")
    void, refund = client.submit_batch([Void(hold.id), Refund(first.settlement_id, amount=4)])
    assert (void.amount, refund.amount) == (40, 4)
    repeat = client.capture_payment(hold.id, key="a", amount=10)
    assert (repeat.id, repeat.replayed, repeat.legs) == (first.id, True, (Leg(*accounts, 10, 1),))

    payment, missing, stored_void = client.get_payments([hold.id, "absent", void.id])
    assert (payment.state, payment.remainder, missing) == ("voided", 0, None)
    assert (stored_void.settlement_type, stored_void.released_amount) == ("void", 40)
    entry = client.list_entries(payer).entries[0]
    assert (entry.amount, entry.code, entry.reference) == (4, 7, 9)
    assert (entry.settlement_type, entry.settled_payment_id) == ("refund", first.id)
    assert client.get_account(payer).available == 84


def test_hold_expires_at_its_time(client, accounts):
    expires_at = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=3)
    hold = Hold(accounts[0], 100, 1, expires_at=expires_at)
    page = client.read_feed(from_block=client.submit(hold).block + 1)
    deadline = time.monotonic() + 30
    while not (rows := [row for row in page.operations if row.settled_payment_id == hold.id]):
        assert time.monotonic() < deadline
        page = client.read_feed(page.next_cursor, wait=5)
    assert [(row.type, row.released_amount) for row in rows] == [("expiry", 100)]
    assert rows[0].timestamp >= client.get_payment(hold.id).expires_at == expires_at
    assert client.submit(Capture(hold.id, accounts[1])).reason == "hold_expired"
    assert client.get_account(accounts[0]).available == 100


def test_invalid_settlement_keeps_its_key(client):
    results = client.submit_batch([Void("absent", key="a"), Refund("absent", legs={}, key="b")])
    actual = [(result.status, result.key, result.reason, result.field) for result in results]
    assert actual == [("invalid", "a", "payment_not_found", None), ("invalid", "b", None, "legs")]


def test_daily_count_limits_payments_but_not_refunds(client, accounts):
    payer = accounts[0]
    # The account's day then starts at most 12 hours ago, and ends in 11 hours at the earliest.
    offset = (12 - datetime.now(UTC).hour) * 3600
    limits = {"debit_count_per_day": 1, "credit_count_per_day": 0, "utc_offset_seconds": offset}
    client.submit(UpdateAccount(payer, **limits))
    first, second = (client.submit(Transfer([Leg(*accounts, 1, 1)])) for _ in range(2))
    assert second.reason == "period_count_exceeded"
    assert client.submit(Refund(first.id)).status == "committed"
    account = client.get_account(payer)
    assert (account.debit_count_this_day, account.credit_count_this_day) == (1, 0)


def test_lookups_exceed_one_url(client, accounts):
    payment_id = f"lookup-{accounts[0]}"
    client.submit(Transfer([Leg(*accounts, 5, 1)], id=payment_id))
    ids = [*(f"absent-{number}" for number in range(10_000)), payment_id, derive_uuid(payment_id)]
    assert [payment.result.id for payment in client.get_payments(ids) if payment] == ids[-2:]
    account_ids = [*range(2**63, 2**63 + 9000), *accounts]
    assert [account.balance for account in client.get_accounts(account_ids) if account] == [95, 5]


def test_lookups_of_one_id_share_no_value(client, accounts):
    payment_id = client.submit(Transfer([Leg(*accounts, 5, 1)])).id
    first, second = client.get_payments([payment_id, payment_id])
    first.fields["legs"].clear()
    assert len(second.fields["legs"]) == 1


def test_key_or_parent_over_255_bytes_raises_and_names_its_uuid(client, accounts):
    text, payment = "é" * 128, Transfer([Leg(*accounts, 10, 1)])
    assert client.submit(payment).status == "committed"
    for payment_id, key in [(payment.id, text), (text, "key")]:
        with pytest.raises(ValueError, match=derive_uuid(text)):
            client.refund_payment(payment_id, key=key, amount=1)
    for key in (derive_uuid(text), "k" * 255):
        assert client.refund_payment(payment.id, key=key, amount=1).status == "committed"
        assert client.submit(Refund(payment.id, 1, key=key)).replayed
    assert client.get_account(accounts[1]).balance == 8
