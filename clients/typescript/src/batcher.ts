import { setImmediate, setTimeout } from "node:timers/promises";

import { ApiError } from "./errors.js";

const MAX_MERGED_CALL_COUNT = 5000;
/** A new batch collects calls for this long per batch in flight. A lone call is sent at once. */
const DELAY_MS_PER_ACTIVE_BATCH = 1;

/** One caller's part of a batch. */
export interface Call<Item, Value> {
  item: Item;
  resolve: (value: Value) => void;
  reject: (error: unknown) => void;
}

/** Merges concurrent calls. No call joins a started batch, so a read is never older than its call. */
export class Batcher<Item, Value> {
  #openBatch: Call<Item, Value>[] | undefined;
  readonly #activeBatches = new Set<Promise<void>>();

  /** `handleBatch` settles each call, and does not throw. */
  constructor(private readonly handleBatch: (calls: Call<Item, Value>[]) => Promise<void>) {}

  addItem(item: Item): Promise<Value> {
    return new Promise((resolve, reject) => {
      if (this.#openBatch === undefined || this.#openBatch.length === MAX_MERGED_CALL_COUNT) {
        this.#openBatch = [];
        const batch = this.#sendBatch(this.#openBatch).finally(() =>
          this.#activeBatches.delete(batch),
        );
        this.#activeBatches.add(batch);
      }
      this.#openBatch.push({ item, resolve, reject });
    });
  }

  async awaitBatches(): Promise<void> {
    await Promise.all(this.#activeBatches);
  }

  async #sendBatch(calls: Call<Item, Value>[]): Promise<void> {
    const delayMs = this.#activeBatches.size * DELAY_MS_PER_ACTIVE_BATCH;
    await (delayMs === 0 ? setImmediate() : setTimeout(delayMs));
    if (this.#openBatch === calls) this.#openBatch = undefined;
    await this.handleBatch(calls);
  }
}

/**
 * Runs `handleHalf` on both halves of `calls` if one row can have caused `error`, and returns
 * whether it did. So only the rows that cause an error get it.
 */
export async function bisectAfterError<Item>(
  error: unknown,
  calls: Item[],
  handleHalf: (half: Item[]) => Promise<void>,
): Promise<boolean> {
  const middle = calls.length >> 1;
  if (middle === 0 || !(error instanceof ApiError && [400, 403, 413].includes(error.status)))
    return false;
  await Promise.all([handleHalf(calls.slice(0, middle)), handleHalf(calls.slice(middle))]);
  return true;
}
