"""The load generator of scripts/measure-libraries.

Usage: load.py asyncio|python URL TOKEN CALLER_COUNT CALLS_PER_CALLER
"""

import asyncio
import gc
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from random import random

from mergeledger import Client, Leg, Transfer
from mergeledger.aio import AsyncClient

ACCOUNT_COUNT = 10_000


def create_transfer():
    payer, payee = 300 + int(random() * (ACCOUNT_COUNT - 300)), int(random() * 300)
    return Transfer([Leg(payer, payee, 1, 1)])


async def run_tasks(url, token, caller_count, call_count):
    async def run_caller():
        for _ in range(call_count):
            result = await client.submit(create_transfer())
            assert result.status == "committed", result

    async with AsyncClient(url, token) as client:
        await asyncio.gather(*(run_caller() for _ in range(caller_count)))


def run_threads(url, token, caller_count, call_count):
    def run_caller(_):
        for _ in range(call_count):
            result = client.submit(create_transfer())
            assert result.status == "committed", result

    with Client(url, token) as client, ThreadPoolExecutor(caller_count) as pool:
        list(pool.map(run_caller, range(caller_count)))


if __name__ == "__main__":
    if threshold := os.environ.get("GC_THRESHOLD"):
        gc.set_threshold(int(threshold))
    arguments, start_time = [*sys.argv[2:4], *map(int, sys.argv[4:])], time.monotonic()
    if sys.argv[1] == "asyncio":
        asyncio.run(run_tasks(*arguments))
    else:
        run_threads(*arguments)
    print(time.monotonic() - start_time)
