"""schemathesis generates valid and invalid requests from the gateway's OpenAPI document."""

import subprocess
import sys

CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_schema_conformance",
    "ignored_auth",
]


def test_gateway_conforms_to_its_document(cluster, tmp_path):
    token = cluster.run_command("token", "create", "--name", "schemathesis", "--role", "admin")
    command = [
        *(sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.urls[0]}/openapi.json"),
        *("--header", f"Authorization: Bearer {token}"),
        *("--checks", ",".join(CHECKS)),
        *("--max-examples", "25", "--seed", "1"),
    ]
    assert subprocess.run(command, cwd=tmp_path).returncode == 0
