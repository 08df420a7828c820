import { isIPv4 } from "node:net";
import { setTimeout } from "node:timers/promises";

import { ApiError, CertificateError, UnavailableError } from "./errors.js";
import { convertFields } from "./json.js";
import { ConnectError, ConnectionPool } from "./pool.js";

const FIRST_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;
/** A partial reply is due after this part of an attempt's time. The rest is for its transfer. */
const PARTIAL_REPLY_TIME_RATIO = 0.8;
/** Precedes the retry of the part of a request that got no result. */
export const REMAINDER_RETRY_DELAY_MS = 100;

export interface Request<Reply> {
  path: string;
  /** Is absent for a GET. */
  body?: string;
  /** In the time of `performance.now`. */
  deadline: number;
  /** Extends the timeout of each attempt, for long polling. */
  waitMs?: number;
  /** Asks for the results so far, shortly before the attempt's timeout. */
  allowsPartialReply?: boolean;
  /** Gets a reply with status 200. If it throws, the request is retried. */
  checkReply?: (reply: Reply) => void;
  /** Is set once an attempt has an unknown outcome. */
  mayApply?: boolean;
}

/** Sends idempotent requests, with retries and failover. */
export class Transport {
  /** The newest block in any reply, or 0. */
  newestBlock = 0;
  readonly #urls: URL[];
  readonly #pools: ConnectionPool[];
  readonly #headers: Record<string, string>;
  #urlIndex: number;
  #isClosed = false;

  constructor(
    urls: readonly string[],
    token: string,
    private readonly attemptTimeoutMs: number,
    ca?: string | Buffer,
  ) {
    if (urls.length === 0) throw new RangeError("urls must have at least one entry");
    if (!/^[ -~]*$/.test(token.trim()))
      throw new RangeError("token must consist of printable ASCII characters");
    this.#urls = urls.map(parseUrl);
    this.#pools = this.#urls.map((url) => new ConnectionPool(url.origin, attemptTimeoutMs, ca));
    this.#urlIndex = Math.floor(Math.random() * urls.length);
    this.#headers = { authorization: `Bearer ${token.trim()}`, "content-type": "application/json" };
  }

  async close(): Promise<void> {
    this.#isClosed = true;
    await Promise.all(this.#pools.map((pool) => pool.close()));
  }

  observeBlock(block = 0): void {
    if (block > this.newestBlock) this.newestBlock = block;
  }

  /** Retries until a gateway answers or the deadline passes. */
  async sendRequest<Reply extends object>(request: Request<Reply>): Promise<Reply> {
    const retryTimes = this.#urls.map(() => 0);
    let [index, backoffMs, untrustedCount] = [this.#urlIndex, FIRST_BACKOFF_MS, 0];
    let failure = "no attempt was made";
    while (performance.now() < request.deadline) {
      if (this.#isClosed) throw new Error("the client is closed");
      const nextIndex = (index + 1) % this.#urls.length;
      try {
        const { status, retryAfterSeconds, text } = await this.#sendAttempt(index, request);
        retryTimes[index] = performance.now() + 1000 * retryAfterSeconds;
        const reply = this.#decodeReply(status, text) as Reply;
        request.checkReply?.(reply);
        this.#urlIndex = index;
        return reply;
      } catch (error) {
        failure = `${this.#urls[index].origin}: ${String(error)}`;
        untrustedCount =
          error instanceof ConnectError && error.isUntrusted ? untrustedCount + 1 : 0;
        if (untrustedCount === this.#urls.length)
          throw new CertificateError(`${failure}; check ca`);
        if (error instanceof ApiError) {
          // 408 and 429 have submitted nothing. 501 means that the cluster has no indexer.
          if (error.status < 300 || (error.status >= 500 && error.status !== 501))
            request.mayApply = true;
          else if (error.status !== 408 && error.status !== 429) throw error;
        } else {
          request.mayApply ||= !(error instanceof ConnectError);
          if (this.#urlIndex === index) this.#urlIndex = nextIndex;
        }
      }
      index = nextIndex;
      const backoffTime = performance.now() + (backoffMs * (1 + Math.random())) / 2;
      const retryTime = Math.min(Math.max(backoffTime, retryTimes[index]), request.deadline);
      await setTimeout(Math.max(0, Math.ceil(retryTime - performance.now())));
      backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    }
    throw new UnavailableError(`no answer before the timeout; last failure: ${failure}`);
  }

  #sendAttempt(index: number, request: Request<never>) {
    const { path, body, deadline, waitMs = 0 } = request;
    const headers = { ...this.#headers };
    if (request.allowsPartialReply) {
      const remainingMs = Math.min(this.attemptTimeoutMs, deadline - performance.now());
      headers.prefer = `wait=${Math.round(PARTIAL_REPLY_TIME_RATIO * remainingMs) / 1000}`;
    }
    const options = {
      method: body === undefined ? "GET" : "POST",
      path: this.#urls[index].pathname.replace(/\/+$/, "") + path,
      headers,
      body,
    };
    return this.#pools[index].sendRequest(options, this.attemptTimeoutMs + waitMs, deadline);
  }

  #decodeReply(status: number, text: string): object {
    let reply: { block?: number; code?: string; detail?: string };
    try {
      reply = JSON.parse(text) as typeof reply;
      this.observeBlock(reply.block);
    } catch (error) {
      throw status === 200 ? error : new ApiError(status, "not_json", text.slice(0, 200));
    }
    if (status !== 200) throw new ApiError(status, reply.code ?? "", reply.detail ?? "");
    convertFields(reply);
    return reply;
  }
}

function parseUrl(text: string): URL {
  const url = new URL(text);
  const host = url.hostname;
  const isLoopback =
    host === "localhost" || host === "[::1]" || (isIPv4(host) && host.startsWith("127."));
  if (url.protocol !== "https:" && !(url.protocol === "http:" && isLoopback)) {
    throw new RangeError(`urls has ${url.protocol}//${host}; use https://, or http:// on loopback`);
  }
  return url;
}
