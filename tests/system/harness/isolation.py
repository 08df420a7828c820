"""Runs one test function in new PID, network and mount namespaces, in an empty tmpfs."""

import enum
import importlib
import os
import re
import subprocess
import sys
import tempfile
import time
import traceback
from dataclasses import dataclass
from pathlib import Path

from harness.checks import BugDetectedError

# The shell is the namespace's init process, which reaps the nodes of `local start`.
INIT_SCRIPT = """
ip link set lo up && mount -t tmpfs -o size=100% tmpfs "$TMPDIR" && cd "$TMPDIR" && "$@"
exit $?
"""


class Outcome(enum.Enum):
    """The values are exit codes. No failure of the interpreter or of `unshare` gives 42."""

    PASSED = 0
    BUG_DETECTED = 42
    HARNESS_ERROR = 1


@dataclass(frozen=True)
class Result:
    outcome: Outcome
    output: str
    seconds: float

    @property
    def message(self) -> str:
        return "" if self.outcome is Outcome.PASSED else self.output.strip().rpartition("\n")[2]

    def __str__(self) -> str:
        return f"{self.outcome.name} after {self.seconds:.0f} s: {self.message[:400]}".rstrip(": ")


def read_kibibytes(path: str, field: str) -> int:
    """Reads `field` from a file with the format of /proc/meminfo."""
    (value,) = re.findall(rf"(?m)^{field}:\s+(\d+) kB", Path(path).read_text())
    return int(value)


def run_isolated(cores: list[int], module: str, function: str, timeout_seconds: int) -> Result:
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), "setpriv", "--pdeathsig=KILL"]
    command += ["unshare", "--pid", "--mount-proc", "--net", "--kill-child"]
    command += ["bash", "-c", INIT_SCRIPT, "init"]
    command += ["timeout", "--signal=INT", "--kill-after=10", str(timeout_seconds)]
    command += [sys.executable, "-u", "-m", __name__, os.getcwd(), module, function]
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        environment = {"TMPDIR": directory, "PYTHONPATH": os.pathsep.join(sys.path)}
        process = subprocess.run(
            command,
            env=os.environ | environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
    outcomes = {outcome.value: outcome for outcome in Outcome}
    outcome = outcomes.get(process.returncode, Outcome.HARNESS_ERROR)
    return Result(outcome, process.stdout, time.monotonic() - start_time)


def run_test(invocation_directory: str, module: str, function: str) -> Outcome:
    test_directory = os.getcwd()
    try:
        # Relative paths in environment variables are resolved during the import.
        os.chdir(invocation_directory)
        test = getattr(importlib.import_module(module), function)
        os.chdir(test_directory)
        test()
    except BugDetectedError as error:
        print(*str(error).split())
        return Outcome.BUG_DETECTED
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_tb(error.__traceback__)
        print("timeout" if isinstance(error, KeyboardInterrupt) else repr(error))
        return Outcome.HARNESS_ERROR
    return Outcome.PASSED


if __name__ == "__main__":
    # `sys.exit` would join the test's threads.
    os._exit(run_test(*sys.argv[1:]).value)
