"""What happens to a shared batch when one of its callers stops. See also clients/conformance."""

import asyncio
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from mergeledger import Client, Leg, Transfer, UnavailableError
from mergeledger._backend import Response, resolve_outcome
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


def test_sending_thread_does_not_wait_for_the_retry_of_another_call(monkeypatch):
    client, has_returned = Client("http://localhost", "token"), threading.Event()

    async def send_attempt(url, body, headers, timeout):
        is_retry = json.loads(body)["ids"] == ["slow"]
        assert not is_retry or has_returned.wait(60)
        reply = {"payments": [], "unanswered": [] if is_retry else ["slow"]}
        return Response(200, {}, json.dumps(reply).encode())

    monkeypatch.setattr(client._backend, "send_attempt", send_attempt)
    fast, slow = run_coroutine(client._core._look_up_merged(["fast", "slow"]))
    has_returned.set()
    assert (fast, run_coroutine(resolve_outcome(slow))) == (None, None)
    assert slow is not None


def test_cancelled_retry_task_gives_its_callers_unknown(monkeypatch):
    async def submit_transfers():
        retry_task = asyncio.get_running_loop().create_future()

        async def send_attempt(url, body, headers, timeout):
            if len(json.loads(body)["operations"]) == 1:
                retry_task.set_result(asyncio.current_task())
                await asyncio.Future()
            results = [{"id": "a", "status": "committed"}, {"id": "b", "status": "unknown"}]
            return Response(200, {}, json.dumps({"results": results}).encode())

        async with AsyncClient("http://localhost", "token") as client:
            monkeypatch.setattr(client._backend, "send_attempt", send_attempt)
            transfers = [Transfer([Leg(1, 2, 1, 1)], id=id) for id in "ab"]
            callers = asyncio.gather(*map(client.submit, transfers), return_exceptions=True)
            (await retry_task).cancel()
            return [getattr(result, "status", result) for result in await callers]

    assert asyncio.run(submit_transfers()) == ["committed", "unknown"]
