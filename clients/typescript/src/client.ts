import { setTimeout } from "node:timers/promises";

import { Batcher, bisectAfterError, type Call } from "./batcher.js";
import { deriveUuid } from "./ids.js";
import { encodeJson } from "./json.js";
import { type Row, submitCalls } from "./submission.js";
import { REMAINDER_RETRY_DELAY_MS, type Request, Transport } from "./transport.js";
import type {
  Account,
  Asset,
  EntryPage,
  EntryQuery,
  FeedPage,
  FeedQuery,
  Operation,
  Payment,
  Result,
  SettlementList,
} from "./types.js";

export interface ClientOptions {
  /** The gateways. Only a URL on loopback may use `http://`. */
  urls: readonly string[];
  token: string;
  /** The certificate authority of HTTPS gateways, as PEM. */
  ca?: string | Buffer;
  /** Bounds all attempts of a request. The default is 30,000. */
  timeoutMs?: number;
  /** Bounds one attempt, after which the next gateway is tried. The default is 5,000. */
  attemptTimeoutMs?: number;
  /**
   * Saves a round trip in each read of accounts. Such a read is at least as new as `newestBlock`,
   * but may lack newer commits of other clients.
   */
  monotonicReads?: boolean;
}

type LookupOptions = Pick<Request<never>, "deadline" | "allowsPartialReply">;

/** Has one value per ID. That of an ID in `unanswered` has no meaning. */
interface PartialRead<Id, Value> {
  values: Value[];
  unanswered?: Id[];
}

/** A connection to one cluster. Share it in the whole process. */
export class Client {
  readonly #transport: Transport;
  readonly #timeoutMs: number;
  readonly #monotonicReads: boolean;
  readonly #writes = new Batcher<Row, Result>((calls) =>
    submitCalls(this.#transport, calls, performance.now() + this.#timeoutMs, false),
  );
  readonly #accountReads = new Batcher<bigint, Account | null>((calls) =>
    readMerged(calls, async (ids) => ({ values: await this.getAccounts(ids) })),
  );
  readonly #lookups = new Batcher<string, Payment | null>((calls) => {
    const options = { deadline: performance.now() + this.#timeoutMs, allowsPartialReply: true };
    return readMerged(calls, (ids) => this.#lookUpPayments(ids, options));
  });

  /** Checks `options`. It opens no connection. */
  constructor(options: ClientOptions) {
    const { timeoutMs = 30_000, attemptTimeoutMs = 5000, monotonicReads = false } = options;
    if (!(timeoutMs > 0 && attemptTimeoutMs > 0)) {
      throw new RangeError(
        `timeoutMs and attemptTimeoutMs must be positive, got ${timeoutMs} and ${attemptTimeoutMs}`,
      );
    }
    this.#transport = new Transport(options.urls, options.token, attemptTimeoutMs, options.ca);
    this.#timeoutMs = timeoutMs;
    this.#monotonicReads = monotonicReads;
  }

  /** Waits for the merged calls in flight, and closes the connections. */
  async close(): Promise<void> {
    const batchers = [this.#writes, this.#accountReads, this.#lookups];
    await Promise.all(batchers.map((batcher) => batcher.awaitBatches()));
    await this.#transport.close();
  }

  /** The newest block in any reply, or 0. No later read of this client is older. */
  get newestBlock(): number {
    return this.#transport.newestBlock;
  }

  /**
   * Submits one operation. Concurrent calls share a request, but not each other's errors.
   * A rejection, such as for a role that is too low, means that this call has stored nothing.
   */
  async submit(operation: Operation): Promise<Result> {
    const { id = null, key } = operation as { id?: string; key?: string };
    if (typeof (id ?? key) !== "string")
      throw new TypeError(`id or key must be a string, got ${typeof (id ?? key)}`);
    return await this.#writes.addItem({ id, key, text: encodeJson(operation) });
  }

  /** Reads one account, or `null` if it does not exist. Concurrent calls share a request. */
  async getAccount(id: bigint): Promise<Account | null> {
    return await this.#accountReads.addItem(parseAccountId(id));
  }

  /** Reads up to 10,000 accounts at one block. */
  async getAccounts(ids: readonly bigint[]): Promise<(Account | null)[]> {
    if (ids.length === 0) return [];
    ids = ids.map(parseAccountId);
    const min_block = (this.#monotonicReads && this.newestBlock) || undefined;
    const { accounts } = await this.#lookUpIds<{ accounts: Account[] }>("accounts", {
      ids,
      min_block,
    });
    for (const account of accounts) account.id = BigInt(account.id);
    return orderById(ids, accounts);
  }

  /**
   * Looks up an operation. Concurrent calls share a request.
   * `null` is not a refusal: the operation may still commit.
   */
  async getPayment(id: string): Promise<Payment | null> {
    if (typeof id !== "string") throw new TypeError(`id must be a string, got ${typeof id}`);
    return await this.#lookups.addItem(id);
  }

  /** Like `getPayment`, for up to 10,000 IDs. */
  async getPayments(ids: readonly string[]): Promise<(Payment | null)[]> {
    if (ids.length === 0) return [];
    return (await this.#lookUpPayments(ids)).values;
  }

  /** Reads the remainders and settlements of a payment. */
  async listSettlements(paymentId: string): Promise<SettlementList> {
    return await this.#readPath(`/v1/payments/${deriveUuid(paymentId)}/settlements`, {});
  }

  /**
   * Reads a page of all outcomes. Store `next_cursor` in one transaction with your own effects, to
   * process each operation exactly once.
   */
  async readFeed(query: FeedQuery = {}): Promise<FeedPage> {
    const from_block = query.cursor === undefined ? query.from_block : undefined;
    const waitMs = 1000 * Math.max(query.wait || 0, 0);
    const page = await this.#readPath<FeedPage>("/v1/feed", { ...query, from_block }, waitMs);
    for (const operation of page.operations) this.#transport.observeBlock(operation.block);
    return page;
  }

  /** Reads a page of an account's entries, newest first. The cluster needs an indexer. */
  async listEntries(account: bigint, query: EntryQuery = {}): Promise<EntryPage> {
    return await this.#readPath(`/v1/accounts/${parseAccountId(account)}/entries`, query);
  }

  /** Reads the balance after `at_block`, or before `at_time`. The cluster needs an indexer. */
  async getBalance(account: bigint, query: { at_block?: number; at_time?: Date }): Promise<bigint> {
    const path = `/v1/accounts/${parseAccountId(account)}/balance`;
    return (await this.#readPath<{ balance: bigint }>(path, query)).balance;
  }

  /** Yields the payments with `reference`, newest first. The cluster needs an indexer. */
  async *findPayments(reference: bigint): AsyncGenerator<Payment> {
    let cursor: string | null | undefined;
    while (cursor !== null) {
      const page: { payments: Payment[]; next_cursor: string | null } = await this.#readPath(
        "/v1/payments",
        { reference, cursor },
      );
      yield* page.payments;
      cursor = page.next_cursor;
    }
  }

  async listAssets(): Promise<Asset[]> {
    return (await this.#readPath<{ assets: Asset[] }>("/v1/assets", {})).assets;
  }

  async #lookUpPayments(
    ids: readonly string[],
    options?: LookupOptions,
  ): Promise<PartialRead<string, Payment | null>> {
    type Reply = { payments: Payment[]; unanswered?: string[] };
    const { payments, unanswered } = await this.#lookUpIds<Reply>("payments", { ids }, options);
    for (const payment of payments) this.#transport.observeBlock(payment.block);
    return { values: orderById(ids, payments), unanswered };
  }

  #lookUpIds<Reply extends object>(
    resource: string,
    lookup: object,
    options?: LookupOptions,
  ): Promise<Reply> {
    const [path, body] = [`/v1/${resource}/lookup`, encodeJson(lookup)];
    return this.#transport.sendRequest({
      path,
      body,
      deadline: performance.now() + this.#timeoutMs,
      ...options,
    });
  }

  #readPath<Reply extends object>(path: string, query: object, waitMs = 0): Promise<Reply> {
    const parameters = new URLSearchParams(JSON.parse(encodeJson(query)) as Record<string, string>);
    const deadline = performance.now() + this.#timeoutMs + waitMs;
    return this.#transport.sendRequest({
      path: `${path}?${parameters.toString()}`,
      deadline,
      waitMs,
    });
  }
}

/** Callers in JavaScript can pass any value, which must not fail a shared request. */
function parseAccountId(id: bigint | number): bigint {
  if (typeof id !== "bigint" && !Number.isSafeInteger(id))
    throw new RangeError(`an account ID must be a bigint or a safe integer, got ${id}`);
  return BigInt(id);
}

async function readMerged<Id, Value>(
  calls: Call<Id, Value>[],
  readValues: (ids: Id[]) => Promise<PartialRead<Id, Value>>,
): Promise<void> {
  const pending: typeof calls = [];
  try {
    const { values, unanswered } = await readValues(calls.map((call) => call.item));
    const unansweredIds = new Set(unanswered);
    calls.forEach((call, index) => {
      if (unansweredIds.has(call.item)) pending.push(call);
      else call.resolve(values[index]);
    });
  } catch (error) {
    if (await bisectAfterError(error, calls, (half) => readMerged(half, readValues))) return;
    for (const call of calls) call.reject(error);
  }
  if (pending.length > 0) {
    await setTimeout(REMAINDER_RETRY_DELAY_MS);
    await readMerged(pending, readValues);
  }
}

/** Returns a separate copy for each ID, because callers may repeat an ID and change its value. */
function orderById<Id, Value extends { id: Id }>(
  ids: readonly Id[],
  values: Value[],
): (Value | null)[] {
  const valuesById = new Map(values.map((value) => [value.id, value]));
  const assignedIds = new Set<Id>();
  return ids.map((id) => {
    const value = valuesById.get(id) ?? null;
    if (assignedIds.has(id)) return structuredClone(value);
    assignedIds.add(id);
    return value;
  });
}
