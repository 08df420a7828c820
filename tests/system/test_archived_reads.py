"""Reads of payments whose history object is lost, or whose archive is unavailable."""

import asyncio
import os
import re
import time
from pathlib import Path

import pytest
from mergeledger import Leg, Refund, Transfer
from mergeledger.aio import AsyncClient

from harness.checks import check_promise, require_condition, wait_until
from harness.operations import build_operation, build_transfer, create_uuid7
from harness.programs import start_thread
from harness.small_ledger import start_archived_ledger

pytestmark = pytest.mark.resources(seconds=45, core_share=0.125)

# Well above the longest backoff between the retries of an archive read, which is 7.5 s.
GATEWAY_TIMEOUT_SECONDS = 12
# More archived IDs than one task of a replica reads, on both sides of the lost one.
ID_GROUPS = [[f"earlier-{n}" for n in range(20)], ["lost"], [f"later-{n}" for n in range(20)]]
ORDER_IDS = [order_id for group in ID_GROUPS for order_id in group]
ARCHIVED_REFUND = {"type": "refund", "payment_id": "earlier-1", "key": "return", "amount": "1"}


class ArchivedOrders:
    """A node that has only the archive's copy of `ORDER_IDS`, with one object per group."""

    def __init__(self):
        settings = {"shard_count": 1, "block_interval": "50ms"}
        self.cluster, self.archive = start_archived_ledger(
            {7: 10**9, 8: 0}, node_settings={"local_history_mib": 1}, **settings
        )
        self.blocks = {}
        for group in ID_GROUPS:
            for order_id in group:
                (result,) = self.cluster.commit_operations([build_transfer(7, 8, id=order_id)])
                self.blocks[order_id] = result["block"]
            self.cluster.run_command("backup", "create")
        wait_until(self.grow_history, 120, "the deletion of 2 MiB of history")
        # The restart empties the node's caches.
        self.cluster.stop_nodes(1)

    def grow_history(self):
        transfers = [build_transfer(7, 8, memo=os.urandom(60).hex()) for _ in range(10_000)]
        self.cluster.commit_operations(transfers)
        self.cluster.run_command("backup", "create")
        return self.cluster.fetch_metrics(1)["deleted_history_bytes_total"] > 2 << 20

    def start_servers(self):
        self.cluster.start_nodes(1)
        require_condition(self.cluster.poll_for_commit([1], 60), "no commit after the restart")
        self.cluster.start_gateway("--timeout", f"{GATEWAY_TIMEOUT_SECONDS}s")


def start_ledger_with_declared_loss():
    orders = ArchivedOrders()
    cluster, archive, block = orders.cluster, orders.archive, orders.blocks["lost"]
    paths = sorted(archive.glob("*/history/00000/*"))
    index = max(index for index, path in enumerate(paths) if int(path.name) <= block)
    paths[index].unlink()
    orders.start_servers()
    arguments = ["archive", "declare-lost", paths[index].relative_to(archive), "--archive", archive]
    arguments += ["--last-block", int(paths[index + 1].name) - 1]

    def read_feed_status():
        return cluster.send_request(f"/v1/feed?from_block={block}", timeout=2)[0]

    def try_declare_loss():
        # The node reports the loss once it has tried to read the object.
        read_feed_status()
        return cluster.run_command(*arguments, check=False).returncode == 0

    wait_until(try_declare_loss, 60, "the declaration")
    wait_until(lambda: read_feed_status() == 410, 60, "status 410 from the feed")
    return cluster


def count_loopback_bytes():
    return int(re.search(r"lo:\s*(\d+)", Path("/proc/net/dev").read_text())[1])


def test_lookup_that_includes_a_lost_payment_is_answered():
    cluster = start_ledger_with_declared_loss()
    for path, body in [("/v1/payments/lookup", {"ids": ORDER_IDS}), ("/v1/payments/lost", None)]:
        timeout = GATEWAY_TIMEOUT_SECONDS + 6
        status, reply = cluster.send_request(path, body, node="gateway", timeout=timeout)
        check_promise(status in (200, 410), f"{path}: expected 200 or 410, got {status} {reply}")

    async def look_up_merged_ids(payment_ids):
        async with AsyncClient([cluster.get_url("gateway")], cluster.token) as client:
            calls = map(client.get_payment, payment_ids)
            return await asyncio.gather(*calls, return_exceptions=True)

    (payment,) = cluster.commit_operations([build_transfer(7, 8)])
    results = asyncio.run(look_up_merged_ids([payment["id"], "lost"]))
    statuses = [getattr(getattr(result, "result", result), "status", None) for result in results]
    check_promise(statuses == ["committed", 410], f"merged lookups returned {results}")


def test_abandoned_lookup_of_a_lost_payment_ends():
    cluster = start_ledger_with_declared_loss()
    ids = [*ORDER_IDS, *(create_uuid7() for _ in range(9900))]
    cluster.send_request("/v1/payments/lookup", {"ids": ids}, node="gateway", timeout=5)
    time.sleep(GATEWAY_TIMEOUT_SECONDS)
    initial_byte_count = count_loopback_bytes()
    time.sleep(12)
    byte_count = count_loopback_bytes() - initial_byte_count
    # One retry has at least 158,400 bytes of IDs.
    check_promise(byte_count < 100_000, f"{byte_count} bytes were sent after the lookup's timeout")


def start_ledger_in_archive_outage():
    orders = ArchivedOrders()
    orders.start_servers()
    orders.archive.rename("unmounted-archive")
    return orders.cluster


@pytest.mark.known_bug("libraries-6")
def test_archived_lookup_does_not_fail_the_calls_that_a_library_merges_with_it():
    cluster = start_ledger_in_archive_outage()
    new_payments = cluster.commit_operations([build_transfer(7, 8) for _ in range(50)])

    async def count_failed_lookups(payment_ids):
        client = AsyncClient([cluster.get_url("gateway")], cluster.token, timeout=8)
        calls = map(client.get_payment, payment_ids)
        results = await asyncio.gather(*calls, return_exceptions=True)
        await client.close()
        return sum(isinstance(result, Exception) for result in results)

    new_ids = [payment["id"] for payment in new_payments]
    require_condition(asyncio.run(count_failed_lookups(new_ids)) == 0, "a local lookup failed")
    failure_count = asyncio.run(count_failed_lookups([*new_ids, "earlier-0"]))
    require_condition(failure_count > 0, "the lookup of `earlier-0` did not need the archive")
    check_promise(failure_count == 1, f"one archived ID failed {failure_count} of 51 lookups")


def build_sliced_batch():
    """It has 18,000 extra legs, so it needs the token's slice lock."""
    legs = [{"from": "7", "to": "8", "amount": "1", "asset": 1}] * 16
    return [build_operation("transfer", legs=legs) for _ in range(1200)]


def wait_for_outcomes(cluster, transfers):
    lookup = {"ids": [transfer["id"] for transfer in transfers]}

    def has_finished_transfers():
        status, reply = cluster.send_request("/v1/payments/lookup", lookup)
        return status == 200 and not reply["missing"]

    wait_until(has_finished_transfers, 60, "the outcomes of the first batch's transfers")


def test_archived_refund_does_not_fail_other_payments():
    cluster = start_ledger_in_archive_outage()

    async def submit_beside_archived_refund():
        async with AsyncClient([cluster.get_url("gateway")], cluster.token, timeout=8) as client:
            refund = asyncio.create_task(client.submit(Refund("earlier-0", 1, key="return")))
            transfers = [Transfer([Leg(7, 8, 1, 1)]) for _ in range(50)]
            results = await asyncio.gather(*map(client.submit, transfers))
            check_promise(not refund.done(), "the payments waited for the refund")
            return {result.status for result in results}, (await refund).status

    statuses = asyncio.run(submit_beside_archived_refund())
    check_promise(statuses == ({"committed"}, "unknown"), f"payments and refund: {statuses}")

    # waits-1
    first_batch, second_batch = build_sliced_batch(), build_sliced_batch()
    body = {"operations": [ARCHIVED_REFUND, *first_batch]}
    status, reply = cluster.send_request("/v1/operations", body, wait_seconds=4)
    require_condition(status == 200, f"expected status 200, got {status} {reply}")
    refund_result = reply["results"][0]
    require_condition(refund_result["status"] == "unknown", f"the refund got {refund_result}")
    wait_for_outcomes(cluster, first_batch)
    status, reply = cluster.send_request("/v1/operations", {"operations": second_batch})
    check_promise(status == 200, f"the second batch got {status} {reply}")


@pytest.mark.known_bug("waits-1")
def test_caller_that_waits_for_an_archived_refund_does_not_block_other_sliced_batches():
    cluster, first_batch = start_ledger_in_archive_outage(), build_sliced_batch()
    cluster.start_gateway("--timeout", "300s")

    def send_batch(operations):
        body = {"operations": operations}
        return cluster.send_request("/v1/operations", body, node="gateway", timeout=300)

    first_caller = start_thread(send_batch, [ARCHIVED_REFUND, *first_batch])
    wait_for_outcomes(cluster, first_batch)
    status, reply = send_batch(build_sliced_batch())
    require_condition(first_caller.is_alive(), "the first batch has its reply")
    require_condition(status in (200, 429), f"the second batch got {status} {reply}")
    check_promise(status == 200, f"the second batch got {status} {reply}")
