"""Separates a broken promise from a scenario that did not reach its trigger."""

import time
from collections.abc import Callable
from subprocess import CompletedProcess
from typing import TypeVar

T = TypeVar("T")


class BugDetectedError(Exception):
    """The product broke the promise that the test checks."""


class HarnessError(Exception):
    """A precondition of the scenario is false, so the run shows nothing."""


def check_promise(is_kept: object, message: str) -> None:
    if not is_kept:
        raise BugDetectedError(message)


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise HarnessError(message)


def format_result(result: CompletedProcess[str]) -> str:
    output = (result.stdout + result.stderr).strip()[-900:]
    return f"exit code {result.returncode}: {output}"


def check_success(result: CompletedProcess[str], bug_text: str) -> None:
    """Checks that a command succeeded. A failure without `bug_text` is a harness error."""
    has_bug_text = bug_text in result.stdout + result.stderr
    check_promise(result.returncode == 0 or not has_bug_text, format_result(result))
    require_condition(result.returncode == 0, f"expected {bug_text!r}, got {format_result(result)}")


def poll_until(predicate: Callable[[], T], timeout: float, interval: float = 0.2) -> T | None:
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval)
    return None


def wait_until(
    predicate: Callable[[], object], timeout: float, description: str, interval: float = 0.2
) -> None:
    is_true = poll_until(predicate, timeout, interval)
    require_condition(is_true, f"timeout of {timeout} s while waiting for {description}")
