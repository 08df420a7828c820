"""Several namespaces use the same IDs and keys in random order. Each answer must be that of a model
which knows only its own namespace. All tokens may read and settle everything, so no account range
masks a confusion. `namespace_isolation.rs` has the same for routes, commands and the Rust client.
"""

import random
from collections import Counter
from dataclasses import dataclass, field

import pytest
from servers import create_leg

STEP_COUNT = 300
STEPS_PER_ID_PAIR = 30
ACTIONS = ["submit"] * 3 + ["refund"] * 3 + ["cancel"] + ["get_payment", "list_settlements"] * 2


@dataclass
class ModelPayment:
    """`amount` is None if a cancel came first."""

    amount: int | None
    refunds: dict[str, int] = field(default_factory=dict)


@pytest.fixture(scope="module")
def tokens(cluster):
    def create_token(namespace):
        options = ["--name", f"caller-{namespace}", "--role", "pay", "--namespace", namespace]
        return cluster.run_command("token", "create", *options)

    return {namespace: create_token(namespace) for namespace in ("global", "store", "bank")}


def apply_to_model(model, action, id, key, amount):
    if action in ("submit", "cancel"):
        model.setdefault(id, ModelPayment(amount if action == "submit" else None))
    match action, model.get(id):
        case _, None:
            return "payment_not_found"
        case "refund" | "list_settlements", ModelPayment(amount=None):
            return "payment_not_settleable"
        case _, ModelPayment(amount=None):
            return "cancelled"
        case "submit", payment:
            return "committed" if payment.amount == amount else "id_conflict"
        case "refund", payment:
            return (
                "committed" if payment.refunds.setdefault(key, amount) == amount else "id_conflict"
            )
        case "get_payment", payment:
            return payment.amount
        case "list_settlements", payment:
            return payment.amount - sum(payment.refunds.values()), len(payment.refunds)
    return "committed"


def call_library(driver, accounts, action, id, key, amount):
    operations = {
        "submit": {"type": "transfer", "id": id, "legs": [create_leg(*accounts, amount)]},
        "refund": {"type": "refund", "key": key, "payment_id": id, "amount": str(amount)},
        "cancel": {"type": "cancel", "id": id},
    }
    if action in operations:
        answer = driver.submit_operation(operations[action])
    else:
        answer = driver.call_method(action, id=id) or {"error": "payment_not_found"}
    if failure := answer.get("error") or answer.get("reason"):
        return failure
    if action == "list_settlements":
        return int(answer["legs"][0]["remainder"]), len(answer["settlements"])
    return int(answer["legs"][0]["amount"]) if action == "get_payment" else answer["status"]


def test_no_answer_describes_the_operation_of_another_namespace(
    start_driver, library, accounts, tokens
):
    drivers = {namespace: start_driver(token=token) for namespace, token in tokens.items()}
    models = {namespace: {} for namespace in tokens}
    generator, collision_counts = random.Random(1), Counter()
    for step in range(STEP_COUNT):
        # The four libraries share the cluster.
        text = f"{library}-order-{step // STEPS_PER_ID_PAIR}"
        uuid = drivers["global"].call_method("derive_id", created_at=1_800_000_000_000, key=text)
        id, action = generator.choice([text, uuid]), generator.choice(ACTIONS)
        index, namespace = generator.choice(list(enumerate(tokens)))
        # Two amounts per namespace make both repeats and conflicts frequent.
        amount = (10_000 if action == "submit" else 100) + 10 * index + generator.randrange(2)
        arguments = action, id, generator.choice(["key-1", "key-2", id]), amount
        if id not in models[namespace] and any(id in model for model in models.values()):
            collision_counts[action] += 1
        expected = apply_to_model(models[namespace], *arguments)
        actual = call_library(drivers[namespace], accounts, *arguments)
        assert actual == expected, f"step {step} in {namespace}: {arguments}"
    assert set(collision_counts) == set(ACTIONS)
