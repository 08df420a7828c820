"""The driver of the conformance suite. clients/conformance/drivers.py describes its protocol."""

import asyncio
import dataclasses
import inspect
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial

import mergeledger
from mergeledger import ApiError, Client, Leg, Payment, Result, SettlementList, UnavailableError

NUMBER_FIELDS = {"asset", "block", "code", "leg", "scale", "utc_offset_seconds"}
TEXT_FIELDS = {"id", "key", "hold_id", "payment_id", "memo"}


def decode_fields(fields):
    decoded = {}
    for name, value in fields.items():
        if name == "expires_at":
            value = datetime.fromisoformat(value)
        elif isinstance(value, list):
            legs = list(map(decode_fields, value))
            is_refund = "payment_id" in fields
            value = (
                {leg["leg"]: leg.get("amount") for leg in legs}
                if is_refund
                else [Leg(**leg) for leg in legs]
            )
        elif isinstance(value, str) and name not in TEXT_FIELDS:
            value = int(value)
        decoded[f"{name}_account" if name in ("from", "to") else name] = value
    return decoded


def encode_value(value, name=""):
    if isinstance(value, Payment):
        legs = {"legs": encode_value(value.legs), "leg_indices": list(value.leg_indices)}
        return value.fields | (legs if value.legs else {})
    if isinstance(value, SettlementList):
        legs = [{"remainder": str(remainder)} for remainder in value.remainders]
        return {"legs": legs, "settlements": encode_value(value.settlements)}
    if dataclasses.is_dataclass(value):
        if isinstance(value, Result) and value.key:
            value = dataclasses.replace(value, id="")
        fields = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
        if isinstance(value, mergeledger.Asset):
            return fields
        return {
            name.removesuffix("_account"): encode_value(field, name)
            for name, field in fields.items()
        }
    if isinstance(value, list | tuple):
        return list(map(encode_value, value))
    if type(value) is int and name not in NUMBER_FIELDS and "_count_" not in name:
        return str(value)
    return value.isoformat() if isinstance(value, datetime) else value


def call_method(
    client, is_current, method, account=0, cursor=None, partition=(None, None), **fields
):
    match method:
        case "derive_id":
            return mergeledger.derive_id(fields["created_at"], fields["key"])
        case "generate_id":
            return mergeledger.generate_id()
        case "submit":
            operation = fields["operation"]
            class_name = operation.pop("type").title().replace("_", "")
            return client.submit(getattr(mergeledger, class_name)(**decode_fields(operation)))
        case "refund_payment":
            del fields["operation"]["type"]
            return client.refund_payment(**decode_fields(fields["operation"]))
        case "get_account":
            return client.get_account(int(account), current=is_current)
        case "get_payment" | "list_settlements":
            return getattr(client, method)(fields["id"])
        case "list_assets":
            return client.list_assets()
        case "list_entries":
            return client.list_entries(int(account), cursor=cursor, limit=fields["limit"])
        case "get_balance":
            return client.get_balance(int(account), at_block=fields["block"])
        case "find_payments":
            return client.find_payments(int(fields["reference"]))
        case "read_feed":
            options = dict(zip(("partition", "partition_count"), partition, strict=True))
            return client.read_feed(
                cursor, from_block=fields.get("block", 1), limit=fields["limit"], **options
            )
    raise AssertionError(f"unknown method {method}")


async def run_command(call_function):
    try:
        value = await call_function()
        if inspect.isasyncgen(value):
            value = [item async for item in value]
        return {"value": encode_value(list(value) if inspect.isgenerator(value) else value)}
    except ApiError as error:
        return {"error": error.code}
    except UnavailableError:
        return {"error": "unavailable"}
    except (mergeledger.CertificateError, ValueError) as error:
        return {"error": str(error)}


async def run_driver(library, options):
    is_current = not options.pop("monotonic_reads", False)
    if library == "asyncio":
        from mergeledger.aio import AsyncClient

        client = AsyncClient(**options)
    else:
        client, pool = Client(**options), ThreadPoolExecutor(1000)

    async def call_function(command):
        function = partial(call_method, client, is_current, **command)
        if library == "python":
            return await asyncio.wrap_future(pool.submit(function))
        return await value if inspect.isawaitable(value := function()) else value

    while line := await asyncio.to_thread(sys.stdin.readline):
        calls = [run_command(partial(call_function, command)) for command in json.loads(line)]
        print(json.dumps(await asyncio.gather(*calls)), flush=True)


if __name__ == "__main__":
    asyncio.run(run_driver(sys.argv[1], json.loads(sys.argv[2])))
