"""Block time beside wrong clocks, and the values that are derived from it."""

import signal
import time

import pytest

from harness.checks import check_promise, poll_until, require_condition, wait_until
from harness.clocks import DAY_SECONDS, WallClock, fetch_block_time, parse_time
from harness.indexers import Indexer, wait_for_index
from harness.operations import build_hold, build_mint
from harness.small_ledger import start_archived_ledger, start_small_ledger


@pytest.mark.resources(seconds=120, core_count=2)
def test_block_time_recovers_from_pauses_with_one_voter_down_and_one_clock_behind():
    clocks = [WallClock("correct"), WallClock("behind", -600)]
    cluster = start_small_ledger({1: 0}, 3, clocks, block_interval="20ms")
    cluster.stop_nodes(3)

    def is_block_time_current():
        """The commit's latency lowers the measured lag."""
        return time.time() - fetch_block_time(cluster) < 2

    def find_follower():
        return {1: 2, 2: 1}.get(cluster.get_status().get("leader"))

    # A pause adds its length to the lag only if the paused follower becomes the leader.
    for pause_count in range(1, 25):
        node = poll_until(find_follower, 60)
        cluster.signal_nodes(signal.SIGSTOP, node)
        time.sleep(4)
        cluster.signal_nodes(signal.SIGCONT, node)
        require_condition(cluster.poll_for_commit([1], 60), "no commit after a pause")
        time.sleep(0.5)
        message = f"block time stays over 2 s behind after {pause_count} pauses"
        check_promise(poll_until(is_block_time_current, 5), message)


@pytest.mark.resources(seconds=100, core_count=2)
def test_new_leader_keeps_block_time_after_a_change_of_min_block_interval():
    interval_seconds = 10
    settings = {"block_interval": f"{interval_seconds}s", "min_block_interval": "10ms"}
    cluster = start_small_ledger({1: 0}, 3, **settings)
    # The lead is the rest of the window, which a slow attempt uses up.
    for attempt in range(5):
        time.sleep(interval_seconds + 0.3 - time.time() % interval_seconds)
        leader = cluster.get_status()["leader"]
        cluster.run_command("cluster", "set", "--min-block-interval", f"{20 + attempt}ms")
        cluster.stop_nodes(leader)
        lead_seconds = fetch_block_time(cluster, leader % 3 + 1) - time.time()
        check_promise(lead_seconds < 2, f"block time is {lead_seconds:.1f} s ahead")
        cluster.start_nodes(leader)
        cluster.wait_for_healthy_state()


@pytest.mark.resources(seconds=25, core_count=2)
def test_audit_log_ignores_a_wrong_clock_of_the_leader():
    clocks = [WallClock(f"node-{node}") for node in (1, 2, 3)]
    cluster = start_small_ledger({1: 0}, 3, clocks)
    # An election can replace the leader whose clock is wrong.
    for attempt in range(4):
        clock = clocks[poll_until(lambda: cluster.get_status().get("leader"), 30) - 1]
        clock.set_offset(400 * DAY_SECONDS)
        cluster.create_token(f"shop-{attempt}", "pay")
        row = cluster.run_command("audit-log").stdout.splitlines()[-1].split()
        block_time = fetch_block_time(cluster)
        require_condition(block_time < time.time() + DAY_SECONDS, "block time is ahead")
        check_promise(parse_time(row[0]) < block_time + DAY_SECONDS, f"the audit log has {row}")
        clock.set_offset(0)


@pytest.mark.resources(seconds=15, core_count=1, memory_gib=0.5)
def test_backup_has_the_real_time_after_a_corrected_clock_jump():
    clock = WallClock("node")
    cluster, _ = start_archived_ledger({1: 0}, clocks=[clock])
    clock.set_offset(5 * DAY_SECONDS)
    wait_until(lambda: fetch_block_time(cluster) > time.time() + DAY_SECONDS, 30, "the clock jump")
    clock.set_offset(0)
    for _ in range(3):
        time.sleep(1)
        fetch_block_time(cluster)
        cluster.run_command("backup", "create")
    row = cluster.run_command("backup", "list").stdout.splitlines()[-1].split()
    times = [parse_time(row[2]), cluster.fetch_metrics(1)["restorable_time_seconds"]]
    lead_seconds = max(times) - time.time()
    check_promise(lead_seconds < 120, f"the last backup's time is {lead_seconds:.0f} s ahead")


@pytest.mark.resources(seconds=20, core_count=1, memory_gib=0.5)
def test_archive_lag_grows_while_block_time_is_stalled():
    clock = WallClock("node")
    cluster, archive = start_archived_ledger({1: 0}, clocks=[clock], min_block_interval="10ms")
    clock.set_offset(-3600)
    wait_until(lambda: fetch_block_time(cluster) < time.time() - 2, 30, "block time to stall")
    cluster.run_command("backup", "create")
    archive.rename("unmounted-archive")

    def has_archive_lag():
        fetch_block_time(cluster)
        return cluster.fetch_metrics(1)["archive_lag_seconds"] >= 6

    message = "archive_lag_seconds is below 6 after an outage of 12 s"
    check_promise(poll_until(has_archive_lag, 12), message)


@pytest.mark.resources(seconds=30, core_count=1, memory_gib=0.5)
def test_idle_cluster_with_early_cuts_releases_a_hold_between_two_timer_cuts():
    """recovery-2. The release takes 1 s, or 18 s if it waits for the cuts at multiples of 10 s."""
    cluster = start_small_ledger({1: 100}, block_interval="10s", min_block_interval="5ms")
    time.sleep(10.5 - time.time() % 10)
    cluster.commit_operations([build_hold(1, 1, id="hold", expires_in_seconds=1)])
    expiry_time = parse_time(cluster.fetch_json("/v1/payments/hold")["expires_at"])

    def is_expired():
        return cluster.fetch_json("/v1/payments/hold")["state"] == "expired"

    wait_until(is_expired, 60, "the release")
    delay = time.time() - expiry_time
    check_promise(delay < 10, f"the hold was released {delay:.1f} s after its expiry")


@pytest.mark.resources(seconds=5, core_count=1, memory_gib=0.5)
def test_entries_of_a_reversed_period_of_a_time_and_a_block_are_rejected():
    """readers-10"""
    cluster = start_small_ledger({1: 0})
    Indexer(cluster)
    for _ in range(3):
        cluster.commit_operations([build_mint(1, 100)])
    wait_for_index(cluster)
    third, second, first = cluster.fetch_json("/v1/accounts/1/entries")["entries"]
    for query, expected_status in [
        (f"from_time={third['timestamp']}&to_block={first['block']}", 400),
        (f"from_block={third['block']}&to_time={second['timestamp']}", 400),
        (f"from_time={second['timestamp']}&to_block={first['block']}", 200),
        (f"from_block={second['block']}&to_time={second['timestamp']}", 200),
    ]:
        status, reply = cluster.send_request(f"/v1/accounts/1/entries?{query}")
        check_promise(status == expected_status, f"{query} gives {status} {reply}")
