"""Sweeps and memos."""

from mergeledger import Leg, Sweep, Transfer


def test_sweep_and_its_repeat_return_the_amount(client, accounts):
    sweeps = [Sweep(*accounts, 1, max_amount=30), Sweep(*accounts, 1, keep=5, memo="close")]
    assert [client.submit(sweep).amount for sweep in sweeps * 2] == [30, 65, 30, 65]
    payment = client.get_payment(sweeps[1].id)
    assert (payment.type, payment.result.amount, payment.memo) == ("sweep", 65, "close")


def test_transfer_and_refund_keep_their_memos(client, accounts):
    transfer = Transfer([Leg(*accounts, 5, 1)], memo="Miete für März")
    assert client.submit(transfer).amount is None
    refund = client.refund_payment(transfer.id, key="a", memo="zurück")
    assert client.get_payment(transfer.id).memo == transfer.memo
    assert client.get_payment(refund.id).memo == "zurück"
