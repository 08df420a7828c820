// The driver of the conformance suite. clients/conformance/drivers.py describes its protocol.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import {
  ApiError,
  Client,
  deriveId,
  generateId,
  type Operation,
  UnavailableError,
} from "../src/index.js";
import { convertFields } from "../src/json.js";

interface Command {
  method: string;
  operation: Operation;
  account: bigint;
  id: string;
  created_at: number;
  key: string;
  reference: bigint;
  cursor?: string;
  block?: number;
  limit?: number;
  partition?: [number, number];
}

const options = JSON.parse(process.argv[2]) as {
  urls: string[];
  token: string;
  timeout: number;
  attempt_timeout: number;
  ca_file?: string;
  monotonic_reads?: boolean;
};
const client = new Client({
  urls: options.urls,
  token: options.token,
  timeoutMs: 1000 * options.timeout,
  attemptTimeoutMs: 1000 * options.attempt_timeout,
  ca: options.ca_file && readFileSync(options.ca_file),
  monotonicReads: options.monotonic_reads,
});

async function runCommand(command: Command): Promise<unknown> {
  const { account, block, cursor, limit, partition: [partition, partition_count] = [] } = command;
  switch (command.method) {
    case "derive_id":
      return deriveId(command.created_at, command.key);
    case "generate_id":
      return generateId();
    case "submit":
      return client.submit(command.operation);
    case "get_account":
      return client.getAccount(account);
    case "get_payment":
      return client.getPayment(command.id);
    case "list_settlements":
      return client.listSettlements(command.id);
    case "list_assets":
      return client.listAssets();
    case "list_entries":
      return client.listEntries(account, { cursor, limit });
    case "get_balance":
      return client.getBalance(account, { at_block: block });
    case "read_feed":
      return client.readFeed({ cursor, from_block: block, limit, partition, partition_count });
    case "find_payments": {
      const payments = [];
      for await (const payment of client.findPayments(command.reference)) payments.push(payment);
      return payments;
    }
  }
  throw new Error(`unknown method ${command.method}`);
}

function encodeError(error: Error): object {
  if (error instanceof ApiError) return { error: error.code };
  return { error: error instanceof UnavailableError ? "unavailable" : error.message };
}

/** A string of digits in a reply is a field that the library has failed to convert. */
function encodeField(name: string, field: unknown): unknown {
  if (typeof field === "string" && /^-?\d+$/.test(field) && name !== "next_cursor")
    return `unconverted ${field}`;
  return typeof field === "bigint" ? field.toString() : field;
}

for await (const line of createInterface({ input: process.stdin })) {
  const commands = JSON.parse(line) as Command[];
  commands.forEach(convertFields);
  const outcomes = commands.map((command) =>
    runCommand(command).then((value) => ({ value }), encodeError),
  );
  console.log(JSON.stringify(await Promise.all(outcomes), encodeField));
}
await client.close();
