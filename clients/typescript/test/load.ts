// The load generator of scripts/measure-libraries: load.js URL TOKEN CALLER_COUNT CALLS_PER_CALLER
import { Client, generateId } from "../src/index.js";

const ACCOUNT_COUNT = 10_000;
const [url, token, callerCount, callCount] = process.argv.slice(2);
const client = new Client({ urls: [url], token });

function drawAccount(start: number, end: number): bigint {
  return BigInt(start + Math.floor(Math.random() * (end - start)));
}

async function runCaller(): Promise<void> {
  for (let index = 0; index < Number(callCount); index++) {
    const leg = {
      from: drawAccount(300, ACCOUNT_COUNT),
      to: drawAccount(0, 300),
      amount: 1n,
      asset: 1,
    };
    const result = await client.submit({ type: "transfer", id: generateId(), legs: [leg] });
    if (result.status !== "committed")
      throw new Error(`${result.status}: ${result.reason ?? result.message}`);
  }
}

const startTime = performance.now();
await Promise.all(Array.from({ length: Number(callerCount) }, runCaller));
console.log((performance.now() - startTime) / 1000);
await client.close();
