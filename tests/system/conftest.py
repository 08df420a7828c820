"""Runs the selected tests in parallel, each in its own namespaces, and applies their markers."""

import dataclasses
import os
from concurrent.futures import Future

import pytest

from harness.checks import BugDetectedError, HarnessError
from harness.isolation import Outcome, Result, read_kibibytes, run_isolated
from harness.scheduler import Resources, Scheduler

RESULT_KEY = pytest.StashKey[Future[Result]]()


def pytest_addoption(parser: pytest.Parser) -> None:
    available_gib = read_kibibytes("/proc/meminfo", "MemAvailable") / 2**20
    parser.addoption(
        "--memory-gib",
        type=float,
        default=0.8 * available_gib,
        help="memory of all concurrent tests (default: 80%% of the available memory)",
    )


def get_resources(item: pytest.Item) -> Resources:
    marker = item.get_closest_marker("resources")
    resources = Resources(**marker.kwargs) if marker else Resources()
    if item.get_closest_marker("exclusive"):
        return dataclasses.replace(resources, core_share=1, is_exclusive=True)
    return resources


def pytest_runtestloop(session: pytest.Session) -> None:
    """Starts the tests in the background. Pytest's own loop then awaits each result."""
    if session.config.option.collectonly or session.testsfailed:
        return
    scheduler = Scheduler(os.sched_getaffinity(0), session.config.option.memory_gib)
    for item in session.items:
        resources = get_resources(item)
        if not scheduler.has_capacity(resources):
            item.add_marker(pytest.mark.skip(f"too few cores or too little memory for {resources}"))
            continue
        item.stash[RESULT_KEY] = scheduler.add_job(
            resources, run_isolated, item.path.stem, item.name, resources.timeout_seconds
        )
        if marker := item.get_closest_marker("known_bug"):
            item.add_marker(
                pytest.mark.xfail(reason=marker.args[0], raises=BugDetectedError, strict=True)
            )
    scheduler.start_jobs()


def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool:
    result = pyfuncitem.stash[RESULT_KEY].result()
    pyfuncitem.user_properties.append(("result", result))
    print(result.output)
    if result.outcome is Outcome.BUG_DETECTED:
        raise BugDetectedError(result.message)
    if result.outcome is Outcome.HARNESS_ERROR:
        raise HarnessError(result.message)
    return True


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    """Prints each test's outcome and duration."""
    terminalreporter.section("outcomes")
    for category in ("xfailed", "passed", "failed"):
        for report in terminalreporter.stats.get(category, []):
            for _, result in report.user_properties:
                terminalreporter.line(f"{report.head_line}: {result}")
