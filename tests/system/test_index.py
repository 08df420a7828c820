"""Indexers, their stores, and statements."""

import contextlib
import datetime
import json
import random
import shutil
import sqlite3
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.checks import check_promise, check_success, poll_until, require_condition, wait_until
from harness.indexers import ClickHouse, Indexer, is_index_current, wait_for_index
from harness.local_cluster import start_local_cluster
from harness.network import forward_data, start_proxy
from harness.operations import build_mint, build_transfer
from harness.programs import TARGET_DIRECTORY, resolve_path, start_program, start_thread
from harness.small_ledger import start_small_ledger

INDEX_READER = TARGET_DIRECTORY / "debug/examples/index_reader"
SINGLE_NODE_OPTIONS = ["--nodes", 1, "--workers", 1]


def fund_account(cluster, amount):
    """Creates account 7, and returns the block of its mint."""
    cluster.create_accounts(7)
    return cluster.commit_operations([build_mint(7, amount)])[0]["block"]


def read_indexed_balance(cluster, account=7):
    wait_for_index(cluster)
    return cluster.fetch_json(f"/v1/accounts/{account}/balance")["balance"]


@pytest.mark.resources(core_share=0.5)
def test_sqlite_index_restored_from_a_snapshot_gives_correct_balances():
    cluster = start_local_cluster(*SINGLE_NODE_OPTIONS, "--block-interval", "20ms")
    indexer, accounts, generator = Indexer(cluster), range(1, 50_001), random.Random(1)
    log_path = Path("index.sqlite-wal")
    cluster.import_accounts(accounts, opening_balance=100)
    wait_for_index(cluster)
    with (
        contextlib.closing(sqlite3.connect("index.sqlite")) as source,
        contextlib.closing(sqlite3.connect("snapshot.sqlite")) as snapshot,
    ):
        source.backup(snapshot)

    def index_batch():
        sample = generator.sample(accounts, 1000)
        cluster.commit_operations([build_mint(to, 1, id=str(uuid.uuid4())) for to in sample])
        wait_for_index(cluster)

    def read_checkpoint_number():
        with log_path.open("rb") as file:
            return file.read(16)[12:]

    initial_number = read_checkpoint_number()
    for _ in range(300):
        if read_checkpoint_number() != initial_number:
            break
        index_batch()
    # Whether a stop leaves the log behind depends on timing.
    indexer.stop_process()
    for _ in range(9):
        if log_path.exists():
            break
        indexer.start_process()
        index_batch()
        indexer.stop_process()
    shutil.copyfile("snapshot.sqlite", "index.sqlite")
    indexer.start_process()
    time.sleep(5)
    wait_for_index(cluster)
    for account in generator.sample(accounts, 300):
        expected = cluster.fetch_json(f"/v1/accounts/{account}")["balance"]
        status, reply = cluster.send_request(f"/v1/accounts/{account}/balance")
        message = f"account {account}: expected the balance {expected}, got {status} {reply}"
        check_promise(status == 200 and reply["balance"] == expected, message)


def test_indexers_of_two_ledgers_do_not_share_a_database():
    clickhouse = ClickHouse()
    production = start_local_cluster(*SINGLE_NODE_OPTIONS, name="production")
    staging = start_local_cluster(*SINGLE_NODE_OPTIONS, name="staging")
    Indexer(production, clickhouse.port)
    wait_for_index(production)
    process = Indexer(staging, clickhouse.port).process

    def wait_for_staging_indexer():
        wait_until(lambda: process.poll() or is_index_current(staging), 60, "the second indexer")

    wait_for_staging_indexer()
    for cluster, amount in [(staging, 5000), (production, 100)]:
        fund_account(cluster, amount)
        wait_for_staging_indexer()
    time.sleep(3)
    status, reply = production.send_request("/v1/accounts/7/balance")
    check_promise(status != 200 or reply["balance"] == "100", f"expected 100, got {reply}")


def start_statement_cluster():
    clickhouse, cluster = ClickHouse(), start_local_cluster("--workers", 1)
    Indexer(cluster, clickhouse.port)
    cluster.create_accounts(7)
    wait_for_index(cluster)
    return cluster


def format_time(offset_seconds=0):
    moment = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=offset_seconds)
    return moment.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def test_statement_with_a_future_start_is_refused():
    cluster, from_time = start_statement_cluster(), format_time(3600)

    def submit_mints():
        for _ in range(10_000):
            cluster.send_request("/v1/payments", build_mint(7, 1))

    start_thread(submit_mints)
    for _ in range(100):
        arguments = ["account", "statement", 7, "--json", "--from-time", from_time]
        result = cluster.run_command(*arguments, check=False)
        is_refused = "period_not_closed" in result.stderr and not result.stdout
        check_promise(is_refused, f"a statement from {from_time} gave {result}")


def test_statement_accepts_a_period_without_operations():
    cluster = start_statement_cluster()
    cluster.commit_operations([build_mint(7, 1)])
    time.sleep(1)
    closing_row = cluster.run_command("account", "statement", 7, "--json").stdout.splitlines()[-1]
    time.sleep(2)
    period = ["--from-block", json.loads(closing_row)["block"] + 1, "--to-time", format_time()]
    check_success(
        cluster.run_command("account", "statement", 7, *period, check=False), "the period starts"
    )


@pytest.mark.resources(seconds=45)
def test_rust_index_client_follows_a_failover():
    clickhouse, cluster = ClickHouse(), start_local_cluster("--workers", 1)
    fund_account(cluster, 100)
    first_indexer = Indexer(cluster)
    wait_until(first_indexer.is_registered, 60, "the first indexer")
    wait_until(Indexer(cluster, clickhouse.port).is_registered, 60, "the second indexer")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    reader = start_program(INDEX_READER, cluster.get_profile("read"), **pipes)

    def read_balance(min_block):
        print(min_block, file=reader.stdin, flush=True)
        return reader.stdout.readline().strip()

    require_condition(read_balance("current") == "100", "the first read failed")
    time.sleep(2)
    clickhouse.process.kill()
    wait_until(first_indexer.is_registered, 60, "the first indexer to take over")
    time.sleep(2)
    require_condition(read_indexed_balance(cluster) == "100", "HTTP reads fail after the failover")
    for _ in range(40):
        reply = read_balance(0)
        time.sleep(0.5)
    check_promise(reply == "100", f"the 40th read after the failover gave {reply}")


@pytest.mark.background
@pytest.mark.resources(seconds=320)
def test_indexer_recovers_from_a_lost_reply_during_an_audit():
    clickhouse, is_armed, silent_connections = ClickHouse(), threading.Event(), []

    def forward_request(source, destination, data):
        if is_armed.is_set() and b"AS index_sum" in data:
            is_armed.clear()
            silent_connections.append(source)
        return forward_data(source, destination, data)

    def forward_reply(source, destination, data):
        if destination in silent_connections:
            # The connection stays open, as when the server's host loses power.
            threading.Event().wait()
        return forward_data(source, destination, data)

    cluster = start_local_cluster(*SINGLE_NODE_OPTIONS)
    Indexer(cluster, start_proxy(clickhouse.port, forward_request, forward_reply))
    cluster.create_accounts(7)
    wait_for_index(cluster)
    clickhouse.process.kill()
    clickhouse.process.wait()
    is_armed.set()
    clickhouse.start_server()
    cluster.commit_operations([build_mint(7, 100)])
    wait_until(lambda: silent_connections, 60, "the audit's query")
    is_current = poll_until(lambda: is_index_current(cluster), 300, 1)
    check_promise(is_current, "the index is behind 300 s after the lost reply")


def test_index_has_the_reference_of_an_opening_balance():
    cluster = start_local_cluster(*SINGLE_NODE_OPTIONS, "--indexer")
    cluster.import_accounts([7], opening_balance=100, reference=42)
    wait_for_index(cluster)
    mint = cluster.fetch_json("/v1/feed")["operations"][-1]
    expected_ids = [mint["id"]] if (mint["type"], mint.get("reference")) == ("mint", "42") else []
    ids = [row["id"] for row in cluster.fetch_json("/v1/payments?reference=42")["payments"]]
    check_promise(ids == expected_ids, f"the feed has {expected_ids}, and the search finds {ids}")


def index_two_mints():
    """Mints 100 and then 900 to account 7. The last result is the block of the first mint."""
    clickhouse, cluster = ClickHouse(), start_local_cluster(*SINGLE_NODE_OPTIONS)
    indexer = Indexer(cluster, clickhouse.port)
    block = fund_account(cluster, 100)
    cluster.commit_operations([build_mint(7, 900)])
    require_condition(read_indexed_balance(cluster) == "1000", "wrong balance before the upgrade")
    return clickhouse, cluster, indexer, block


def restart_as_old_store(clickhouse, indexer):
    """A store of 0.2.0 differs only in lacking the table `block_sizes`."""
    indexer.stop_process()
    clickhouse.run_statement("DROP TABLE mergeledger.block_sizes")
    indexer.start_process()


def delete_blocks(clickhouse, condition):
    for table in ["block_sizes", "blocks", "payment_references", "entries"]:
        clickhouse.run_statement(f"ALTER TABLE mergeledger.{table} DELETE WHERE {condition}")


def test_upgraded_clickhouse_index_notices_deleted_blocks():
    clickhouse, cluster, indexer, block = index_two_mints()
    restart_as_old_store(clickhouse, indexer)
    cluster.commit_operations([build_mint(7, 5)])
    require_condition(read_indexed_balance(cluster) == "1005", "wrong balance after the upgrade")
    delete_blocks(clickhouse, f"block <= {block}")
    time.sleep(15)
    balance = read_indexed_balance(cluster)
    check_promise(balance == "1005", f"expected the balance 1005, got {balance} with status 200")


@pytest.mark.exclusive
@pytest.mark.resources(seconds=70)
def test_read_with_min_block_0_does_not_wait_for_a_lagging_index():
    clickhouse, insert_permission = ClickHouse(), threading.Event()
    insert_permission.set()
    cluster = start_local_cluster(*SINGLE_NODE_OPTIONS)
    Indexer(cluster, clickhouse.start_insert_proxy(insert_permission))
    fund_account(cluster, 100)
    wait_for_index(cluster)
    insert_permission.clear()
    cluster.commit_operations([build_mint(7, 5)])
    path, futures = "/v1/accounts/7/entries", []
    with ThreadPoolExecutor(35) as pool:
        for _ in range(35):
            futures.append(pool.submit(cluster.measure_request, f"{path}?min_block=0"))
            for _ in range(20):
                time.sleep(1 / 20)
                start_thread(cluster.send_request, path)
    seconds = max(future.result()[1] for future in futures)
    check_promise(seconds <= 5, f"a read with min_block=0 took {seconds:.0f} s")


def test_empty_indexer_does_not_replace_one_that_restarts():
    clickhouse, cluster = ClickHouse(), start_local_cluster(*SINGLE_NODE_OPTIONS)
    first_indexer, path = Indexer(cluster), "/v1/accounts/7/entries"
    fund_account(cluster, 100)
    wait_for_index(cluster)
    # The delayed INSERTs stand for a long rebuild.
    Indexer(cluster, clickhouse.start_insert_proxy(threading.Event()))
    time.sleep(3)
    require_condition(cluster.fetch_json(f"{path}?min_block=0")["entries"], "no entry at first")
    first_indexer.stop_process()
    time.sleep(1.5)
    first_indexer.start_process()
    time.sleep(2)
    for query in ["?min_block=0", ""]:
        status, reply = cluster.send_request(path + query)
        check_promise(len(reply.get("entries", [])) == 1, f"expected 1 entry, got {status} {reply}")


def test_block_that_an_old_store_lost_gives_no_wrong_balance():
    clickhouse, cluster, indexer, block = index_two_mints()
    indexer.stop_process()
    delete_blocks(clickhouse, f"block = {block}")
    time.sleep(2)
    restart_as_old_store(clickhouse, indexer)
    wait_for_index(cluster)
    status, reply = cluster.send_request("/v1/accounts/7/balance")
    check_promise(status != 200 or reply["balance"] == "1000", f"expected 1000, got {reply}")


def check_repeated_loss(cluster, statement):
    """The repair of the first loss duplicates the other rows."""
    clickhouse, expected = ClickHouse(), cluster.fetch_json("/v1/accounts/2")["balance"]
    Indexer(cluster, clickhouse.port)
    for check in (require_condition, check_promise):
        wait_for_index(cluster)
        clickhouse.run_statement(f"ALTER TABLE mergeledger.entries {statement}")
        time.sleep(5)
        balance = read_indexed_balance(cluster, 2)
        check(
            balance == expected, f"expected the balance {expected}, got {balance} with status 200"
        )


def test_index_notices_the_second_drop_of_a_partition():
    def start_ledger(number, *options):
        options += ("--shards", 1, "--block-interval", "20ms")
        options += ("--archive", resolve_path(f"archive-{number}"))
        return start_local_cluster("--nodes", 1, *options, name=f"ledger-{number}")

    cluster = start_ledger(0)
    cluster.import_accounts([1, 2], opening_balance=10_000)
    cluster.commit_operations([build_transfer(1, 2) for _ in range(1000)])
    # Each restore skips 1,000,000 blocks, and a partition has 2**22.
    for number in range(5):
        cluster.run_command("backup", "create")
        cluster.stop_nodes()
        archive = resolve_path(f"archive-{number}")
        cluster = start_ledger(number + 1, "--restore-from", archive, "--rehearsal")
    cluster.commit_operations([build_transfer(1, 2) for _ in range(5000)])
    check_repeated_loss(cluster, "DROP PARTITION 0")


def test_audit_of_the_index_does_not_count_duplicates_as_lost_rows():
    cluster = start_local_cluster("--nodes", 1, "--shards", 1)
    cluster.import_accounts([1], opening_balance=100_000)
    cluster.create_accounts(2, 3)
    for _ in range(3):
        # Account 2 has the row indices 1 and 2, whose sum equals that of the other two.
        cluster.run_command("pay", "--from", 1, "--to", 2, "--amount", 1000, "--leg", "2:3:30")
    check_repeated_loss(cluster, "DELETE WHERE account = 2")


@pytest.mark.known_bug("connect-4")
@pytest.mark.resources(seconds=40)
def test_zeroed_primary_index_of_clickhouse_gives_the_right_balance_or_an_error():
    accounts, generator = range(1, 21), random.Random(1)
    cluster, clickhouse = start_small_ledger(dict.fromkeys(accounts, 10**9)), ClickHouse()
    Indexer(cluster, clickhouse.port)
    cluster.commit_operations(
        [build_transfer(*generator.sample(accounts, 2)) for _ in range(10_000)]
    )
    wait_for_index(cluster)
    # A later merge would write a new primary index.
    clickhouse.run_statement("OPTIMIZE TABLE mergeledger.entries PARTITION 0 FINAL")
    clickhouse.process.kill()
    clickhouse.process.wait()
    paths = list(Path("clickhouse/data/mergeledger/entries").glob("*/primary.idx"))
    require_condition(bool(paths), "the table `entries` has no primary index")
    for path in paths:
        path.write_bytes(bytes(path.stat().st_size))
    clickhouse.start_server()

    def read_balance(account):
        status, reply = cluster.send_request(f"/v1/accounts/{account}/balance")
        return reply["balance"] if status == 200 else None

    poll_until(lambda: read_balance(1) is not None, 120)
    ledger_accounts = cluster.fetch_json(f"/v1/accounts?ids={','.join(map(str, accounts))}")
    wrong_accounts = [
        account["id"]
        for account in ledger_accounts["accounts"]
        if read_balance(account["id"]) not in (None, account["balance"])
    ]
    check_promise(not wrong_accounts, f"the accounts {wrong_accounts} have wrong balances")
