"""The validation of requests and options, and the escaping of output."""

import csv
import time

import pytest

from harness.checks import check_promise, check_success, format_result, require_condition
from harness.clocks import DAY_SECONDS, fetch_block_time, format_time, parse_time
from harness.indexers import Indexer, wait_for_index
from harness.local_cluster import start_local_cluster
from harness.operations import build_mint, build_operation, build_transfer
from harness.small_ledger import start_small_ledger

pytestmark = pytest.mark.resources(seconds=5, core_count=1, memory_gib=0.5)


def test_export_has_no_formula_after_a_semicolon():
    """readers-8"""
    cluster = start_small_ledger({7: 1, 8: 0})
    cluster.commit_operations([build_transfer(7, 8, memo="Rent;=2+5;May")])
    output = cluster.run_command("export", "payments").stdout
    require_condition("2+5" in output, f"the export lacks the memo: {output}")
    cells = [cell for row in csv.reader(output.splitlines(), delimiter=";") for cell in row]
    formulas = [cell for cell in cells if cell.startswith("=")]
    check_promise(not formulas, f"split at semicolons, the export has the cells {formulas}")


def test_statement_whose_from_time_follows_its_to_block_is_rejected():
    cluster = start_small_ledger({1: 0})
    Indexer(cluster)
    to_block = cluster.commit_operations([build_mint(1, 100)])[0]["block"]
    cluster.commit_operations([build_mint(1, 100)])
    from_time = format_time(fetch_block_time(cluster))
    wait_for_index(cluster)
    period = ["--from-time", from_time, "--to-block", to_block]
    result = cluster.run_command("account", "statement", 1, *period, check=False)
    check_promise(result.returncode != 0, format_result(result))


def test_date_with_a_time_zone_is_not_read_as_utc():
    cluster = start_small_ledger({7: 100})
    date = format_time(time.time() + 3 * DAY_SECONDS).partition("T")[0]
    # Bogota has no daylight saving time.
    fields = {"from": "7", "amount": "5", "asset": 1, "expires_at": f"{date}[America/Bogota]"}
    (result,) = cluster.submit_operations([build_operation("hold", id="hold", **fields)])
    if result["status"] != "invalid":
        actual = cluster.fetch_json("/v1/payments/hold")["expires_at"]
        expected = f"{date}T00:00:00-05:00"
        message = f"expected the status invalid or the expiry {expected}, got {actual}"
        check_promise(parse_time(actual) == parse_time(expected), message)


def test_openapi_document_has_no_optional_array_that_rejects_an_empty_one():
    """The Java client of openapi-generator sends an unset array as an empty one."""
    schemas = start_small_ledger({7: 0}).fetch_json("/openapi.json")["components"]["schemas"]
    require_condition("legs" in schemas["RefundRequest"]["properties"], "a refund has no legs")
    fields = [
        f"{variant.get('title', name)}.{field}"
        for name, schema in schemas.items()
        for variant in schema.get("oneOf", [schema])
        for field, value in variant.get("properties", {}).items()
        if value.get("minItems") and field not in variant.get("required", [])
    ]
    check_promise(not fields, f"a generated client sends {fields} as empty arrays, and gets 400")


def test_openapi_document_excludes_a_rejected_lookup_id():
    cluster = start_small_ledger({7: 0})
    schemas = cluster.fetch_json("/openapi.json")["components"]["schemas"]
    schema = schemas["PaymentLookupRequest"]["properties"]["ids"]["items"]
    if "$ref" in schema:
        schema = schemas[schema["$ref"].rpartition("/")[2]]
    status, reply = cluster.send_request("/v1/payments/lookup", {"ids": [""]})
    message = f"the empty ID matches {schema}, but got status {status} {reply}"
    check_promise(status == 200 or schema.get("minLength", 0) > 0, message)


def test_local_start_accepts_the_current_min_block_interval():
    options = ["--nodes", 1, "--workers", 1, "--shards", 1, "--min-block-interval"]
    cluster = start_local_cluster(*options, "50ms")
    cluster.run_command("cluster", "set", "--min-block-interval", "20ms")
    cluster.stop_nodes()
    check_success(cluster.start_nodes(*options, "20ms", check=False), "min-block-interval")
