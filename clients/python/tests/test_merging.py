"""What happens to a shared batch when one of its callers stops. See also clients/conformance."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from mergeledger import Leg, Transfer, UnavailableError
from mergeledger._blocking import _Batcher, run_coroutine
from mergeledger.aio import AsyncClient


def test_cancelled_call_affects_no_other_and_close_waits(cluster, client, accounts):
    async def submit_transfers():
        async with AsyncClient(cluster.urls, cluster.token) as async_client:
            transfers = [Transfer([Leg(*accounts, 1, 1)]) for _ in range(3)]
            tasks = [asyncio.create_task(async_client.submit(item)) for item in transfers]
            await asyncio.sleep(0)
            tasks[0].cancel()
        return [task.result().status for task in tasks[1:]]

    assert asyncio.run(submit_transfers()) == ["committed"] * 2
    assert client.get_account(accounts[1]).balance == 3


def test_interrupted_sender_releases_the_other_threads(monkeypatch):
    is_collecting, sleep = threading.Event(), time.sleep

    async def handle_batch(items):
        if items == ["sender", "waiter"]:
            raise KeyboardInterrupt
        return items

    def wait_for_second_call(_):
        is_collecting.set()
        while len(batcher._open_batch.items) < 2:
            sleep(0.01)

    batcher = _Batcher(handle_batch)
    batcher._active_count = 1
    monkeypatch.setattr(time, "sleep", wait_for_second_call)
    with ThreadPoolExecutor() as pool:
        sender = pool.submit(run_coroutine, batcher.add_item("sender"))
        assert is_collecting.wait(60)
        with pytest.raises(UnavailableError, match="interrupted"):
            run_coroutine(batcher.add_item("waiter"))
    assert isinstance(sender.exception(), KeyboardInterrupt)
    batcher._active_count -= 1
    assert run_coroutine(batcher.add_item("later")) == "later"
