"""Runs a library in a process of its own.

A driver's argument is a JSON object with the client's options. Each line of its input is a list of
commands, which it runs concurrently, and answers with one line that has a `value` or an `error` for
each. Values have the form of the HTTP API, but pass through the library's own types.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

CLIENTS_DIRECTORY = Path(__file__).resolve().parents[1]
LIBRARIES = ["go", "typescript", "python", "asyncio"]


def build_driver(library, output_directory):
    """Returns the command line."""
    if library == "go":
        command = ["go", "build", "-o", output_directory / "driver", "./internal/driver"]
        subprocess.run(command, cwd=CLIENTS_DIRECTORY / "go", check=True)
        return [output_directory / "driver"]
    if library == "typescript":
        subprocess.run(["npm", "run", "prepare"], cwd=CLIENTS_DIRECTORY / "typescript", check=True)
        return ["node", CLIENTS_DIRECTORY / "typescript/dist/test/driver.js"]
    return [sys.executable, CLIENTS_DIRECTORY / "python/tests/driver.py", library]


class Driver:
    def __init__(self, command, options):
        self.process = subprocess.Popen(
            [*command, json.dumps(options)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            encoding="utf-8",
            env=os.environ | {"PYTHONPATH": str(CLIENTS_DIRECTORY / "python/src")},
        )

    def send_commands(self, commands):
        print(json.dumps(commands), file=self.process.stdin, flush=True)

    def read_outcomes(self):
        """An error is `{"error": CODE}`."""
        outcomes = json.loads(self.process.stdout.readline())
        return [outcome.get("value", outcome) for outcome in outcomes]

    def run_commands(self, commands):
        self.send_commands(commands)
        return self.read_outcomes()

    def call_method(self, method, **arguments):
        return self.run_commands([{"method": method, **arguments}])[0]

    def submit_operations(self, operations):
        return self.run_commands([{"method": "submit", "operation": row} for row in operations])

    def submit_operation(self, operation):
        return self.submit_operations([operation])[0]

    def kill_process(self):
        self.process.kill()
        self.process.communicate()
