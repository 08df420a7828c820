"""Calls and loops that must end. The TypeScript test needs `npm ci` in clients/typescript."""

import ast
import asyncio
import json
import re
import signal
import time

import pytest
from mergeledger import Client, Leg, Transfer
from mergeledger.aio import AsyncClient

from harness.checks import check_promise
from harness.https_gateways import start_https_gateway
from harness.operations import build_hold, build_operation, build_transfer
from harness.programs import (
    SOURCE_DIRECTORY,
    allocate_port,
    resolve_path,
    run_program,
    start_thread,
)
from harness.small_ledger import start_small_ledger

pytestmark = pytest.mark.resources(seconds=20, core_share=0.125)

TYPESCRIPT_PROGRAM = """
const { module, ...options } = JSON.parse(process.argv[2]);
const { Client, generateId } = await import(module);
Math.random = () => 0; // The client starts at the first URL.
const client = new Client(options);
const legs = [{ from: 7n, to: 8n, amount: 1n, asset: 1 }];
for (let index = 0; index < 3000; index++) client.listSettlements("order").catch(() => {});
const { status } = await client.submit({ type: "transfer", id: generateId(), legs });
process.stdout.write(status, () => process.exit(0));
"""


def test_asyncio_client_works_after_a_cancellation_of_all_tasks():
    cluster = start_small_ledger({7: 100, 8: 0})

    async def count_pending_calls():
        client = AsyncClient([cluster.get_url(1)], cluster.token, timeout=2)
        transfer = Transfer([Leg(7, 8, 5, 1)])
        first_call = asyncio.create_task(client.submit(transfer))
        # The call opens a batch, whose task has not yet run.
        await asyncio.sleep(0)
        tasks = {first_call, *asyncio.all_tasks()} - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        calls = [client.cancel_payment(transfer.id), client.submit(Transfer([Leg(7, 8, 7, 1)]))]
        return len((await asyncio.wait(map(asyncio.create_task, calls), timeout=8))[1])

    pending_count = asyncio.run(count_pending_calls())
    check_promise(pending_count == 0, f"{pending_count} calls with timeout=2 still wait after 8 s")


def check_typescript_failover(cluster, first_gateway, first_url):
    port = allocate_port()
    start_https_gateway(cluster, port)
    cluster.commit_operations([build_transfer(7, 8, id="order")])
    first_gateway.send_signal(signal.SIGSTOP)
    options = {
        "module": str(SOURCE_DIRECTORY / "clients/typescript/dist/src/index.js"),
        "urls": [first_url, f"https://127.0.0.1:{port}"],
        "token": cluster.token,
        "ca": (cluster.directory / "authority.pem").read_text(),
        # The 256 connections need 12 attempt timeouts for the 3,000 reads.
        "timeoutMs": 24_000,
        "attemptTimeoutMs": 4000,
    }
    resolve_path("program.mjs").write_text(TYPESCRIPT_PROGRAM)
    status = run_program("node", "program.mjs", json.dumps(options)).stdout
    check_promise(status == "committed", f"beside a healthy gateway, the payment is {status}")


def test_typescript_call_fails_over_while_it_waits_for_a_connection():
    cluster, port = start_small_ledger({7: 100, 8: 0}), allocate_port()
    gateway = start_https_gateway(cluster, port)
    check_typescript_failover(cluster, gateway, f"https://127.0.0.1:{port}")


def test_typescript_call_fails_over_from_a_paused_gateway_that_accepts_connections():
    cluster = start_small_ledger({7: 100, 8: 0})
    check_typescript_failover(cluster, cluster.start_gateway(), cluster.get_url("gateway"))


def test_batch_with_many_requests_under_one_settlement_key_finishes():
    cluster = start_small_ledger({7: 100, 8: 0})
    cluster.start_gateway("--timeout", "8s")
    cluster.commit_operations([build_transfer(7, 8, id="order", amount="100")])
    # Only the last amount fits. A refusal leaves the key unused.
    refund = {"type": "refund", "key": "return", "payment_id": "order"}
    refunds = [refund | {"amount": amount} for amount in (*range(101, 109), 100)]
    results = cluster.submit_operations(refunds, node="gateway")
    outcomes = [result.get("reason", result["status"]) for result in results]
    check_promise("unknown" not in outcomes, f"expected no unknown result, got {outcomes}")


def load_recipes(cluster):
    page = (SOURCE_DIRECTORY / "docs/recipes.md").read_text()
    module = ast.parse("\n".join(re.findall(r"(?s)```python\n(.*?)```", page)))
    definition_types = (ast.Import, ast.ImportFrom, ast.FunctionDef, ast.ClassDef)
    module.body = [node for node in module.body if isinstance(node, definition_types)]
    recipes = {"client": Client([cluster.get_url(1)], cluster.token), "ASSET": 1}
    exec(compile(module, "recipes.md", "exec"), recipes)
    return recipes


def test_close_account_recipe_ends_beside_a_floor_or_a_ceiling():
    cluster = start_small_ledger({7: 500, 8: 0, 9: 0})
    updates = [{"account": "7", "floor": "100"}, {"account": "9", "ceiling": "30"}]
    cluster.commit_operations([build_operation("update_account", **it) for it in updates])
    close_account = load_recipes(cluster)["close_account"]
    outcomes = []

    def close_into_both_accounts():
        for payout_account in (9, 8):
            try:
                outcomes.append(close_account(int(time.time() * 1000), 7, payout_account))
            except RuntimeError:
                outcomes.append("error")

    start_thread(close_into_both_accounts).join(30)
    balances = [cluster.fetch_json(f"/v1/accounts/{account}")["balance"] for account in (7, 8, 9)]
    actual, expected = (outcomes, balances), (["error", 0], ["0", "470", "30"])
    check_promise(actual == expected, f"expected {expected}, got {actual}")


def test_expiring_hold_causes_no_early_cuts_in_an_idle_cluster():
    cluster = start_small_ledger({7: 100}, block_interval="5s", min_block_interval="5ms")
    (result,) = cluster.commit_operations([build_hold(7, 1, expires_in_seconds=9)])
    time.sleep(10)
    block_count = cluster.fetch_json("/v1/accounts/7")["block"] - result["block"]
    # Two blocks of the timer, and a few for the expiry itself.
    check_promise(block_count <= 12, f"{block_count} blocks in 10 s without a request")
