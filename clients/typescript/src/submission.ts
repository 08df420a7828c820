import { setTimeout } from "node:timers/promises";

import { bisectAfterError, type Call } from "./batcher.js";
import { ApiError, UnavailableError } from "./errors.js";
import { REMAINDER_RETRY_DELAY_MS, type Request, type Transport } from "./transport.js";
import type { Result } from "./types.js";

/** An encoded operation. It has either an `id` or a `key`. */
export interface Row {
  id: string | null;
  key: string | undefined;
  text: string;
}

/** Settles each call. `mayApply` is whether an earlier attempt of these calls may still apply. */
export async function submitCalls(
  transport: Transport,
  calls: Call<Row, Result>[],
  deadline: number,
  mayApply: boolean,
): Promise<void> {
  const request: Request<{ results: Result[] }> = {
    path: "/v1/operations",
    body: `{"operations":[${calls.map((call) => call.item.text).join(",")}]}`,
    checkReply: (reply) => checkResults(reply.results, calls),
    deadline,
    allowsPartialReply: true,
    mayApply,
  };
  let results: Result[];
  try {
    ({ results } = await transport.sendRequest(request));
  } catch (error) {
    const submitHalf = (half: typeof calls) =>
      submitCalls(transport, half, deadline, request.mayApply === true);
    if (await bisectAfterError(error, calls, submitHalf)) return;
    const isUnknown = request.mayApply || error instanceof UnavailableError;
    for (const { item, resolve, reject } of calls) {
      if (isUnknown)
        resolve({ id: item.id, key: item.key, status: "unknown", message: String(error) });
      else reject(error);
    }
    return;
  }
  const undecided: typeof calls = [];
  results.forEach((result, index) => {
    const call = calls[index];
    transport.observeBlock(result.block);
    if (result.status === "unknown") {
      undecided.push(call);
    } else if (result.status !== "invalid") {
      call.resolve(result);
    } else if (result.reason !== undefined && request.mayApply) {
      // A `reason`, such as a missing parent, depends on the time of the attempt.
      const message = `an earlier attempt may still apply; last failure: ${result.reason}`;
      call.resolve({ ...result, id: call.item.id, key: call.item.key, status: "unknown", message });
    } else {
      call.resolve({ ...result, id: call.item.id, key: call.item.key });
    }
  });
  if (undecided.length > 0) {
    await setTimeout(REMAINDER_RETRY_DELAY_MS);
    await submitCalls(transport, undecided, deadline, true);
  }
}

function checkResults(results: Result[], calls: Call<Row, Result>[]): void {
  if (results.length !== calls.length)
    throw new Error(`${results.length} results answer ${calls.length} operations`);
  results.forEach(({ id, key, status }, index) => {
    const row = calls[index].item;
    // The gateway omits an ID or key that it cannot parse.
    if (status === "invalid") [id, key] = [id ?? row.id, key ?? row.key];
    if (!status || id !== row.id || key !== row.key) {
      throw new Error(`the result for ${id ?? key} answers the operation ${row.id ?? row.key}`);
    }
  });
  // Another gateway may reach the nodes that this one does not. An `ApiError` moves only this request.
  if (results.every((result) => result.status === "unknown"))
    throw new ApiError(200, "unknown", "every result is unknown");
}
