"""Ledgers with a few funded accounts, for tests that need no load."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.clocks import WallClock
from harness.deployment import Deployment, Settings
from harness.operations import build_mint
from harness.programs import resolve_path


def start_small_ledger(
    balances: Mapping[int, int],
    node_count: int = 1,
    clocks: Sequence[WallClock] = (),
    node_settings: Settings | None = None,
    **settings: Any,
) -> Deployment:
    """Creates the accounts of `balances`. Node N uses `clocks[N - 1]`, if it exists."""
    nodes = [{"history_cache_mib": 64, **(node_settings or {})}] * node_count
    cluster = Deployment(nodes, **{"shard_count": 3, **settings})
    cluster.node_prefixes = {node: clock.prefix for node, clock in enumerate(clocks, 1)}
    cluster.bootstrap_ledger()
    cluster.create_accounts(*balances)
    if mints := [build_mint(account, amount) for account, amount in balances.items() if amount]:
        cluster.commit_operations(mints)
    return cluster


def start_archived_ledger(balances: Mapping[int, int], **options: Any) -> tuple[Deployment, Path]:
    """Also returns the archive's directory."""
    archive = resolve_path("archive")
    archive.mkdir()
    return start_small_ledger(balances, archive=str(archive), **options), archive
