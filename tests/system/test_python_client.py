"""The Python client, and the recipes that use it."""

import contextlib
import os
import re
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from mergeledger import (
    ApiError,
    Client,
    CreateAccount,
    Leg,
    Mint,
    Refund,
    Transfer,
    UnavailableError,
    UpdateAccount,
)

from harness.checks import BugDetectedError, HarnessError, check_promise, require_condition
from harness.local_cluster import start_local_cluster
from harness.network import forward_data, start_proxy
from harness.programs import SOURCE_DIRECTORY, allocate_port, resolve_path, start_thread


def create_funded_client(cluster, urls=None):
    """Creates accounts 7, 8 and 9, and mints 1,000 to account 7."""
    client = Client(urls or cluster.urls, cluster.token)
    client.submit_batch(CreateAccount(account, 1) for account in (7, 8, 9))
    client.submit(Mint(7, 1000, 1))
    return client


@pytest.mark.exclusive
@pytest.mark.resources(seconds=60)
def test_shared_client_does_not_resend_to_the_same_paused_node():
    cluster = start_local_cluster("--indexer")
    client = create_funded_client(cluster, cluster.urls[1:])
    client.list_entries(7)
    os.kill(cluster.manifest["indexer"]["pid"], signal.SIGKILL)
    cluster.signal_nodes(signal.SIGSTOP, 3)

    def read_statement():
        with contextlib.suppress(UnavailableError):
            client.list_entries(7)

    def start_statement_reads():
        while True:
            time.sleep(1 / 40)
            start_thread(read_statement)

    def measure_payment(index):
        time.sleep(7 + index / 25)
        start_time = time.monotonic()
        client.submit(Transfer([Leg(7, 8, 1, 1)]))
        return time.monotonic() - start_time

    start_thread(start_statement_reads)
    with ThreadPoolExecutor(400) as pool:
        # One attempt at the paused node takes 5 s, so 10 s means a second attempt at that node.
        slow_count = sum(seconds > 10 for seconds in pool.map(measure_payment, range(400)))
    check_promise(slow_count == 0, f"{slow_count} of 400 payments took over 10 s")


@pytest.mark.resources(core_share=0.5)
def test_process_forked_during_a_tls_handshake_does_not_hang():
    cluster, address = start_local_cluster("--nodes", 1), f"127.0.0.1:{allocate_port()}"
    cluster.issue_server_certificate("gateway")
    cluster.start_command("gateway", "--listen", address, profile="gateway")
    url, ca_file = f"https://{address}", str(cluster.directory / "authority.pem")
    Client(url, cluster.token, ca_file=ca_file).get_account(7)

    def fork_reader(client):
        if (process_id := os.fork()) == 0:
            signal.alarm(10)
            try:
                client.get_account(7)
            finally:
                os._exit(0)
        return process_id

    end_time = time.monotonic() + 60
    while time.monotonic() < end_time:
        with Client(url, cluster.token, timeout=2, ca_file=ca_file) as client:
            threads = [start_thread(client.get_account, 7) for _ in range(4)]
            process_ids = [fork_reader(client) for _ in range(3)]
            for thread in threads:
                thread.join()
            for process_id in process_ids:
                exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
                check_promise(exit_code != -signal.SIGALRM, "a read with timeout=2 hung for 10 s")


def test_committed_payment_with_a_non_string_id_raises_no_error():
    client = create_funded_client(start_local_cluster("--nodes", 1))
    for payment_id in [uuid.uuid4(), 5001]:
        initial_balance = client.get_account(8).balance
        try:
            client.submit(Transfer([Leg(7, 8, 100, 1)], id=payment_id))
        except (ApiError, TypeError) as error:
            is_unpaid = client.get_account(8).balance == initial_balance
            check_promise(is_unpaid, f"id={payment_id!r} was paid, but raised {error!r}")


def test_repeated_refund_ignores_the_order_of_its_legs():
    client = create_funded_client(start_local_cluster("--nodes", 1))
    order = client.submit(Transfer([Leg(7, 8, 970, 1), Leg(7, 9, 30, 1)]))
    first = client.refund_payment(order.id, key="return-1", legs={0: 388, 1: 12})
    require_condition(first.status == "committed", f"the first refund gave {first}")
    repeat = client.refund_payment(order.id, key="return-1", legs={1: 12, 0: 388})
    check_promise(repeat.status == "committed", f"the repeat gave {repeat}")


@pytest.mark.exclusive
@pytest.mark.resources(seconds=50)
def test_refund_of_a_deep_capture_does_not_wait_for_flush_slots():
    client = create_funded_client(start_local_cluster("--nodes", 1, "--block-interval", "500ms"))
    payment_id = client.submit(Transfer([Leg(7, 8, 100, 1)])).id
    for depth in range(60):
        payment_id = client.capture_payment(payment_id, key="capture", to_account=9 - depth % 2).id

    def submit_mints():
        while True:
            start_thread(client.submit, Mint(7, 1, 1))
            time.sleep(0.02)

    start_thread(submit_mints)
    time.sleep(3)
    start_time = time.monotonic()
    status = client.refund_payment(payment_id, key="refund").status
    seconds = time.monotonic() - start_time
    check_promise(status == "committed" and seconds < 3, f"{status} after {seconds:.1f} s")


def test_reply_that_ends_within_its_headers_is_retried():
    cluster, is_truncated = start_local_cluster("--nodes", 1), threading.Event()
    direct_client = create_funded_client(cluster)

    def truncate_first_reply(source, destination, data):
        if is_truncated.is_set():
            return forward_data(source, destination, data)
        is_truncated.set()
        destination.sendall(data[:30])
        return False

    port = start_proxy(cluster.http_ports[1], forward_reply=truncate_first_reply)
    try:
        Client(f"http://127.0.0.1:{port}", cluster.token).submit(Transfer([Leg(7, 8, 100, 1)]))
    except ApiError as error:
        is_unpaid = direct_client.get_account(8).balance == 0
        check_promise(is_unpaid, f"the payment committed, but raised {error!r}")
        raise


@pytest.mark.exclusive
@pytest.mark.resources(seconds=90)
def test_timeouts_apply_on_a_slow_link():
    cluster, has_used_proxy = start_local_cluster(), threading.Event()

    def send_slowly(_source, destination, data):
        has_used_proxy.set()
        for offset in range(0, len(data), 1000):
            time.sleep(1)
            destination.sendall(data[offset : offset + 1000])
        return True

    port = start_proxy(cluster.http_ports[1], forward_reply=send_slowly)
    # A client's first URL is random.
    for _ in range(40):
        start_time = time.monotonic()
        client = Client([f"http://127.0.0.1:{port}", cluster.urls[1]], cluster.token)
        client.submit_batch(CreateAccount(account, 1) for account in range(1000))
        if has_used_proxy.is_set():
            seconds = time.monotonic() - start_time
            return check_promise(seconds <= 35, f"a call with timeout=30 took {seconds:.0f} s")
    raise HarnessError("none of 40 clients selected the proxy")


def test_close_account_finishes_after_a_refusal_and_an_unfreeze():
    cluster = start_local_cluster("--nodes", 1, "--indexer")
    client = Client(cluster.urls, cluster.token)
    page, recipes = (SOURCE_DIRECTORY / "docs/recipes.md").read_text(), {"client": client}
    exec("\n".join(re.findall(r"(?s)```python\n(.*?)```", page)), recipes)

    def try_close_account():
        """Returns the reason of the refusal, if any."""
        try:
            recipes["close_account"](recipes["CREATED_AT"], 7, recipes["TREASURY"])
        except recipes["NotCommittedError"] as error:
            return error.result.reason

    client.submit(CreateAccount(7, 1))
    client.submit(Mint(7, 1000, 1))
    cluster.run_command("account", "freeze", 7)
    require_condition(try_close_account() == "account_frozen", "the first payout was not refused")
    cluster.run_command("account", "unfreeze", 7)
    is_stopped = threading.Event()

    def send_credits():
        while not is_stopped.is_set():
            client.submit(Mint(7, 1, 1))

    thread = start_thread(send_credits)
    try_close_account()
    is_stopped.set()
    thread.join()
    reasons = [try_close_account() for _ in range(3)]
    check_promise(not all(reasons), f"without further credits, the reruns end with {reasons}")


def check_resend_after_restore(is_refund):
    """newcomer-4: the order's first attempt is refused after the restored block."""
    archive = resolve_path("archive")
    cluster = start_local_cluster("--nodes", 1, "--indexer", "--archive", archive)
    client = create_funded_client(cluster)
    page, recipes = (SOURCE_DIRECTORY / "docs/recipes.md").read_text(), {"client": client}
    exec("\n".join(re.findall(r"(?s)```python\n(.*?)```", page)), recipes)
    parent = client.submit(Transfer([Leg(7, 8, 500, 1)]))
    lost_attempts = []

    def submit_attempt(key):
        transfer = Transfer([Leg(8, 7, 100, 1)], id=key)
        operation = Refund(parent.id, amount=100, key=key) if is_refund else transfer
        lost_attempts.append((operation, recipes["client"].submit(operation)))
        return lost_attempts[-1][1]

    client.submit(UpdateAccount(7, credits_frozen=True))
    with pytest.raises(recipes["NotCommittedError"]):
        recipes["commit_once"]("order", submit_attempt)
    client.submit(UpdateAccount(7, credits_frozen=False))
    recipes["commit_once"]("order", submit_attempt)
    cluster.run_command("backup", "create")
    cluster.stop_nodes()

    options = ["--restore-from", archive, "--to-block", parent.block, "--rehearsal"]
    restored = start_local_cluster("--nodes", 1, *options, name="restored")
    client = recipes["client"] = Client(restored.urls, restored.token)
    require_condition(client.get_account(8).balance == 500, "the order was not lost")
    recipes["resend_order"](lost_attempts)
    balances = [client.get_account(8).balance]
    recipes["commit_once"]("order", submit_attempt)
    balances.append(client.get_account(8).balance)
    check_promise(balances == [400, 400], f"after the resend and a rerun, account 8 has {balances}")


def test_retried_transfer_is_paid_once_after_a_restore():
    check_resend_after_restore(is_refund=False)


def test_retried_refund_is_paid_once_after_a_restore():
    check_resend_after_restore(is_refund=True)


def test_listed_settlement_has_a_timestamp():
    client = create_funded_client(start_local_cluster("--nodes", 1))
    client.submit(Transfer([Leg(7, 8, 100, 1)], id="order"))
    client.refund_payment("order", key="return")
    (settlement,) = client.list_settlements("order").settlements
    try:
        print(settlement.timestamp)
    except KeyError as error:
        raise BugDetectedError(f"Payment.timestamp raises {error!r}") from error
