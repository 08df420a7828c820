"""The gateway's OpenAPI document, under schemathesis, a validator and a client generator."""

import json
import re
import subprocess
import sys

import jsonschema_rs
import urllib3

from mergeledger import generate_id

CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_schema_conformance",
    "ignored_auth",
]
# The rules that docs/api.md lists, because the document cannot state them.
DOCUMENTED_ERRORS = re.compile(
    "from and to must differ|floating point|^Idempotency-Key:|^id: .*(bytes|differs)"
    "|is not a time|is not a next_cursor|period is reversed|^legs: excludes amount|^leg: |^memo: "
    r"|^expires_(at|in_seconds): |^ids\[\d+\]: .*bytes|^id: the ID is reserved|^to: must differ"
    "|^partition(_count)?: (required with|the partition)"
)


def run_schemathesis(cluster, directory, *options):
    token = cluster.run_command("token", "create", "--name", directory.name, "--role", "admin")
    command = [
        *(sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.urls[0]}/openapi.json"),
        *("--header", f"Authorization: Bearer {token}"),
        *("--checks", ",".join(CHECKS)),
        *("--max-examples", "25", "--seed", "1", *options),
    ]
    assert subprocess.run(command, cwd=directory).returncode == 0


def test_gateway_conforms_to_its_document(cluster, tmp_path):
    run_schemathesis(cluster, tmp_path)


def test_only_documented_rules_reject_a_conforming_request(cluster, tmp_path):
    options = ["--mode", "positive", "--phases", "coverage,fuzzing", "--report-har-path", "log.har"]
    run_schemathesis(cluster, tmp_path, *options)
    entries = json.loads((tmp_path / "log.har").read_text())["log"]["entries"]
    # Schemathesis also copies a response's null `id` into a path, against the parameter's pattern.
    entries = [entry for entry in entries if "/v1/accounts/null" not in entry["request"]["url"]]
    responses = [entry["response"] for entry in entries if entry["response"]["status"] == 400]
    details = {json.loads(response["content"]["text"])["detail"] for response in responses}
    assert details
    assert {detail for detail in details if not DOCUMENTED_ERRORS.search(detail)} == set()


def test_no_response_has_a_schema_with_several_types(cluster):
    """A generated Java client fails on a value that matches several members of a `oneOf`."""
    document = urllib3.request("GET", f"{cluster.urls[0]}/openapi.json", timeout=60).json()
    paths, schemas = document["paths"].values(), document["components"]["schemas"]
    pending, names = (
        [operation["responses"] for path in paths for operation in path.values()],
        set(),
    )
    while pending:
        references = re.findall(r'"#/components/schemas/(\w+)"', json.dumps(pending.pop()))
        pending += [schemas[name] for name in set(references) - names]
        names.update(references)
    assert "PaymentResponse" in names
    assert [name for name in names if name.endswith("Input")] == []


def list_boundary_values():
    powers = [sign * 2**bits for bits in (0, 16, 32, 53, 63, 64, 128) for sign in (1, -1)]
    integers = [power + offset for power in powers for offset in (-1, 0)]
    return [*integers, *map(str, integers), "+7", "007", "-0", "1.0", "", True, None]


def test_document_accepts_exactly_the_valid_operations(cluster, client):
    leg = {"from": 11, "to": 12, "amount": 1, "asset": 1}
    caller_data = {"code": 1, "reference": 1, "memo": "a"}
    limits = {"floor": 0, "ceiling": 1, "debit_cap_per_block": 1, "debits_frozen": False}
    limits |= {"debit_cap_per_day": 1, "credit_cap_per_month": 1, "utc_offset_seconds": 1}
    valid_operations = [
        {"type": "transfer", **leg, **caller_data},
        {"type": "transfer", "legs": [leg]},
        {"type": "mint", "to": 11, "amount": 1, "asset": 1, **caller_data},
        {"type": "sweep", "from": 11, "to": 12, "asset": 1, "keep": 0, "max_amount": 1, "memo": ""},
        {"type": "hold", **leg, "expires_in_seconds": 1, **caller_data},
        {"type": "create_account", "account": 11, "asset": 99, "reference": 1, **limits},
        {"type": "update_account", "account": 11, **limits},
    ]
    operations = [
        {**operation, name: value}
        for operation in valid_operations
        for name in [*operation, "unknown"]
        for value in list_boundary_values()
    ]
    for legs in [[], [leg] * 16, [leg] * 17, [{**leg, "unknown": 1}]]:
        operations += [{"type": "transfer", "legs": legs, **fields} for fields in ({}, leg)]
    operations = [{"id": generate_id(), **operation} for operation in operations]
    # The ledger refuses every valid settlement of a cancelled ID, so only its form can be invalid.
    parent = client.cancel_payment(generate_id()).id
    capture = {"to": 11, "amount": 1, "leg": 0, "release_remainder": True, "extra_legs": [leg]}
    settlements = [
        {"type": "capture", "hold_id": parent, **capture, **caller_data},
        {"type": "void", "hold_id": parent, **caller_data},
        {"type": "refund", "payment_id": parent, "amount": 1, **caller_data},
    ]
    operations += [
        {"key": generate_id(), **settlement, name: value}
        for settlement in settlements
        for name in [*sorted(settlement.keys() - {"hold_id", "payment_id"}), "key", "id", "unknown"]
        for value in list_boundary_values()
    ]
    for leg_count in [0, 14, 15]:
        operations.append({**settlements[0], "key": generate_id(), "extra_legs": [leg] * leg_count})

    url, headers = cluster.urls[0], {"Authorization": f"Bearer {cluster.token}"}
    document = urllib3.request("GET", f"{url}/openapi.json", timeout=60).json()
    schema = {**document, "$ref": "#/components/schemas/OperationRequest"}
    validator = jsonschema_rs.Draft202012Validator(schema)
    body = {"operations": operations}
    reply = urllib3.request("POST", f"{url}/v1/operations", json=body, headers=headers, timeout=60)
    for operation, result in zip(operations, reply.json()["results"], strict=True):
        assert validator.is_valid(operation) == (result["status"] != "invalid"), (operation, result)


def test_generated_client_makes_a_payment(cluster, client, accounts, tmp_path, monkeypatch):
    command = [
        *(sys.executable, "-m", "openapi_python_client", "generate", "--fail-on-warning"),
        *("--url", f"{cluster.urls[0]}/openapi.json", "--meta", "none"),
        *("--output-path", tmp_path / "generated"),
    ]
    subprocess.run(command, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    from generated import AuthenticatedClient
    from generated.api.payments import create_payment
    from generated.models import SingleTransferPayment

    payer, payee = accounts
    body = SingleTransferPayment(from_=payer, to=str(payee), amount="5", asset=1, id=generate_id())
    generated_client = AuthenticatedClient(cluster.urls[0], cluster.token)
    assert create_payment.sync(client=generated_client, body=body).status == "committed"
    assert client.get_account(payee).balance == 5
