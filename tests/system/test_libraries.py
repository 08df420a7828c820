"""The Go and TypeScript libraries. Needs `go`, and `npm ci` in clients/typescript."""

import os

import pytest

from harness.checks import check_promise
from harness.operations import build_transfer
from harness.programs import SOURCE_DIRECTORY, resolve_path, run_program
from harness.small_ledger import start_small_ledger

pytestmark = pytest.mark.resources(seconds=30, core_count=3)

TYPESCRIPT_MODULE = SOURCE_DIRECTORY / "clients/typescript/dist/src/index.js"
GO_TEMPLATE = """package main

import ("context"; "fmt"; "mergeledger"; "os"; "time")

func main() {
    config := mergeledger.Config{URLs: os.Args[1:2], Token: os.Args[2], Timeout: %d * time.Second}
    client, _ := mergeledger.NewClient(config)
    ctx := context.Background()
    %s
}
"""
GO_LOOKUP = """
    payments, err := client.GetPayments(ctx, []string{"order", "order"})
    if err != nil { panic(err) }
    payments[0].Legs[0].From = 8
    fmt.Print(payments[1].Legs[0].From)
"""
GO_INVALID_ID = r"""
    results, _ := client.SubmitBatch(ctx, []mergeledger.Operation{mergeledger.Cancel{ID: "\xe9"}})
    fmt.Print(results[0].Status)
"""
TYPESCRIPT_PROGRAM = """
const [module, url, token] = process.argv.slice(2);
const client = new (await import(module)).Client({ urls: [url], token });
const payments = await Promise.all([client.getPayment("order"), client.getPayment("order")]);
payments[0].legs[0].from = 8n;
process.stdout.write(`${payments[1].legs[0].from}`);
await client.close();
"""


def build_go_program(statements, timeout_seconds, experiment=""):
    source, program = resolve_path("main.go"), resolve_path("program")
    source.write_text(GO_TEMPLATE % (timeout_seconds, statements))
    command = ["go", "build", "-C", SOURCE_DIRECTORY / "clients/go", "-o", program, source]
    run_program(*command, env=os.environ | {"GOEXPERIMENT": experiment})
    return program


def run_client(*command):
    """Returns the output of `command` for a ledger with the payment `order` from account 7."""
    cluster = start_small_ledger({7: 1, 8: 0})
    cluster.commit_operations([build_transfer(7, 8, id="order")])
    return run_program(*command, cluster.get_url(1), cluster.token).stdout


def check_separate_legs(*command):
    """`command` looks up a payment twice, changes one result's payer, and prints the other's."""
    payer = int(run_client(*command))
    check_promise(payer == 7, f"expected the payer 7 in the unchanged result, got {payer}")


def test_go_lookups_of_one_id_have_separate_legs():
    check_separate_legs(build_go_program(GO_LOOKUP, 60))


def test_typescript_lookups_of_one_id_have_separate_legs():
    resolve_path("program.mjs").write_text(TYPESCRIPT_PROGRAM)
    check_separate_legs("node", "program.mjs", TYPESCRIPT_MODULE)


def test_go_rejects_an_id_of_invalid_utf8_with_jsonv2():
    status = run_client(build_go_program(GO_INVALID_ID, 3, "jsonv2"))
    check_promise(status == "invalid", f"expected the status invalid, got {status!r}")
