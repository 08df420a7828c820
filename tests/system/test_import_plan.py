"""The import's check and order must agree with what the ledger then decides."""

import csv
import time

import pytest

from harness.checks import check_promise, check_success, format_result, require_condition
from harness.clocks import WallClock, format_time
from harness.cluster import Cluster
from harness.operations import build_daily_cap, build_hold, build_transfer
from harness.programs import SOURCE_DIRECTORY, resolve_path, run_program
from harness.small_ledger import start_small_ledger
from test_backup import back_up_directories, start_restored_cluster

pytestmark = pytest.mark.resources(seconds=5, core_count=1, memory_gib=0.5)

HEADER = "id,kind,from,to,amount,asset,settled_payment_id,expires_at"


def import_rows(cluster, rows, total, *options, profile="admin"):
    path = resolve_path("rows.csv")
    path.write_text("\n".join([HEADER, *rows, ""]))
    arguments = ["import", "payments", path, "--expected-total", total, *options]
    return cluster.run_command(*arguments, profile=profile, check=False)


def issue_certificate(cluster, *options):
    """Writes the profile `shop`, which may debit only account 8."""
    scope = ["--role", "pay", "--namespace", "global", "--debit-accounts", 8, *options]
    cluster.run_command("certificate", "issue", "--name", "shop", *scope)


def check_unused_ids(cluster, result, *payment_ids):
    for payment_id in payment_ids:
        status, reply = cluster.send_request(f"/v1/payments/{payment_id}")
        check_promise(status != 200, f"the ID {payment_id} is used: {format_result(result)}")
        require_condition(status == 404, f"{payment_id}: expected status 404, got {status} {reply}")


def test_release_under_a_daily_cap_keeps_file_order():
    cluster = start_small_ledger({8: 0})
    cluster.create_accounts(7, floor="-10000", **build_daily_cap(1000))
    cluster.commit_operations([build_hold(7, 600, id="hold")])
    rows = ["void,void,,,,XTS,hold,", "rent,transfer,7,8,800,XTS,,", "gift,transfer,7,8,300,XTS,,"]
    result = import_rows(cluster, rows, 1100, "--allow-refusals")
    with resolve_path("rows.csv.results.csv").open() as file:
        statuses = [row["status"] for row in csv.DictReader(file)]
    require_condition(sorted(statuses) == ["committed"] * 2 + ["refused"], format_result(result))
    check_promise(statuses[2] == "refused", f"expected a refusal of the last row, got {statuses}")


def test_forbidden_settlement_stops_the_whole_import():
    cluster = start_small_ledger({7: 1000, 8: 0, 9: 0})
    cluster.commit_operations([build_transfer(7, payee, id=f"order-{payee}") for payee in (8, 9)])
    issue_certificate(cluster)
    rows = [f"return-{payee},refund,,,1,XTS,order-{payee}," for payee in (8, 9)]
    result = import_rows(cluster, rows, 2, profile="shop")
    balance = cluster.fetch_json("/v1/accounts/8")["balance"]
    check_promise(balance == "1", f"the permitted row is applied: {format_result(result)}")


def test_hold_with_a_missing_payee_keeps_its_id_unused():
    cluster = start_small_ledger({7: 1000})
    row = f"order,hold,7,999,100,XTS,,{format_time(time.time() + 3600)}"
    check_unused_ids(cluster, import_rows(cluster, [row], 100), "order")


def import_with_read_ranges(row):
    """Returns the output for a certificate that may read account 8, but not account 7."""
    cluster = start_small_ledger({7: 1000, 8: 1000})
    cluster.commit_operations([build_hold(7, 100, id="hold", to="8")])
    issue_certificate(cluster, "--read-accounts", 8)
    return format_result(import_rows(cluster, [row], 100, profile="shop"))


def test_capture_from_an_unreadable_payer_does_not_panic():
    output = import_with_read_ranges("clearing,capture,,,100,XTS,hold,")
    check_promise(output.startswith("exit code 0"), output)


def test_unreadable_payee_is_not_reported_as_missing():
    output = import_with_read_ranges("payout,transfer,8,7,100,XTS,,")
    check_promise(output.startswith("exit code 0"), output)


def import_edited_refund(make_read_only):
    """Returns the refunded amount, after runs for two parents with one `--results` path each."""
    cluster = start_small_ledger({7: 1000, 8: 0})
    cluster.commit_operations([build_transfer(7, 8, id=f"order-{index}") for index in (1, 2)])
    # Without these capabilities, file modes apply to root too.
    cluster.client_prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    path = resolve_path("inbox") / "rows.csv"
    path.parent.mkdir()
    path.touch()
    make_read_only(path)
    for index in (1, 2):
        path.write_text(f"{HEADER}\nreturn,refund,,,1,XTS,order-{index},\n")
        options = ["--expected-total", 1, "--results", resolve_path(f"run-{index}.csv")]
        result = cluster.run_command("import", "payments", path, *options, check=False)
        is_expected = result.returncode == 0 or "rows.csv" in result.stderr
        require_condition(is_expected, format_result(result))
    return 2 - int(cluster.fetch_json("/v1/accounts/8")["balance"])


def test_unwritable_settlement_log_stops_the_import():
    suffix = ".csv.results.csv.settlements"
    amount = import_edited_refund(lambda path: path.with_suffix(suffix).touch(0o444))
    check_promise(amount == 0, f"expected no refund without a log row, got {amount}")


def test_unwritable_copy_of_the_results_stops_a_run_that_omits_rows():
    """last-1"""
    cluster = start_small_ledger({7: 1000, 8: 0})
    cluster.client_prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    check_success(import_rows(cluster, ["1234567890123456789,transfer,7,8,1,XTS,,"], 1), "failed")
    resolve_path("rows.csv.results.csv.last-submitted").touch(0o444)
    for id in ("1.23457E+18", "1234567890123450000"):
        import_rows(cluster, [f"{id},transfer,7,8,1,XTS,,"], 1)
    balance = cluster.fetch_json("/v1/accounts/8")["balance"]
    check_promise(balance == "1", f"expected one payment of 1, got the balance {balance}")


@pytest.mark.known_bug("sheets-4")
def test_edited_refund_in_a_read_only_directory_is_not_paid_again():
    amount = import_edited_refund(lambda path: path.parent.chmod(0o555))
    check_promise(amount == 1, f"expected one refund of 1, got {amount}")


@pytest.mark.resources(seconds=10, core_count=2)
def test_refund_that_0_4_0_committed_is_not_predicted_as_refused():
    """scripts/write-refunds-fixture refunded the payments of chain.txt with the key `old`."""
    origin, archive = Cluster("origin"), resolve_path("archive")
    origin.directory.mkdir()
    fixture = SOURCE_DIRECTORY / "crates/fixtures/refunds-0.4.0.tar.xz"
    run_program("tar", "--extract", "--file", fixture, "--directory", origin.directory)
    back_up_directories(origin, archive, 1).check_returncode()
    cluster = start_restored_cluster(archive, "--nodes", 1, "--workers", 1)
    payment_ids = (origin.directory / "chain.txt").read_text().split()

    def is_refunded(payment_id):
        settlements = cluster.fetch_json(f"/v1/payments/{payment_id}/settlements")["settlements"]
        return any(settlement["status"] == "committed" for settlement in settlements)

    refunded_id = next(filter(is_refunded, payment_ids))
    result = import_rows(cluster, [f"old,refund,,,,XTS,{refunded_id},"], 0, "--dry-run")
    check_success(result, "will be refused")
    check_promise("1 of them applied by an earlier run" in result.stdout, format_result(result))
    result = import_rows(cluster, [f"old,refund,,,1,XTS,{refunded_id},"], 1, "--dry-run")
    check_promise("will be refused as id_conflict" in result.stdout, format_result(result))


def test_open_hold_is_captured_by_a_command_whose_clock_is_ahead():
    cluster = start_small_ledger({7: 1000, 8: 0})
    cluster.commit_operations([build_hold(7, 100, id="hold", to="8")])
    cluster.client_prefix = WallClock("command", 7200).prefix
    check_success(import_rows(cluster, ["clearing,capture,,,100,XTS,hold,"], 100), "hold_expired")


def test_expired_hold_is_not_submitted_by_a_command_whose_clock_is_behind():
    cluster = start_small_ledger({7: 1000, 8: 0})
    cluster.client_prefix = WallClock("command", -7200).prefix
    row = f"order,hold,7,8,100,XTS,,{format_time(time.time() - 3600)}"
    check_unused_ids(cluster, import_rows(cluster, [row], 100), "order")
