// The behavior that only JavaScript has. clients/conformance tests the rest.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { Client, deriveId, type Operation } from "../src/index.js";

await test("inexact numbers and missing IDs fail alone, and close waits for the rest", async (context) => {
  const server = createServer((request, response) => {
    void json(request).then((batch) => {
      const { operations } = batch as { operations: { id: string }[] };
      response.end(
        JSON.stringify({ results: operations.map(({ id }) => ({ id, status: "committed" })) }),
      );
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const client = new Client({
    urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`],
    token: "token",
  });
  const changes = [
    { account: 2 ** 53 },
    { debit_cap_per_day: NaN },
    { floor: -0.5 },
    { id: undefined },
    {},
  ];
  const operations = changes.map(
    (fields) => ({ type: "update_account", id: "a", account: 7n, ...fields }) as Operation,
  );
  const outcomes = Promise.all(
    operations.map((operation) =>
      client.submit(operation).then(
        ({ status }) => status,
        ({ name }: Error) => name,
      ),
    ),
  );
  await client.close();
  assert.deepEqual(await outcomes, [
    "RangeError",
    "RangeError",
    "RangeError",
    "TypeError",
    "committed",
  ]);
});

await test("deriveId rejects a lone surrogate, which UTF-8 would replace", () => {
  assert.throws(() => deriveId(1_800_000_000_000, "a\ud800"), RangeError);
});
