import { buildConnector, type Dispatcher, Pool } from "undici";

const MAX_CONNECTION_COUNT = 256;
/** A TLS handshake takes milliseconds of the event loop, so a burst of them causes timeouts. */
const MAX_CONNECTING_COUNT = 8;

/** The attempt got no connection, so it has sent nothing. */
export class ConnectError extends Error {
  readonly isUntrusted: boolean;

  constructor(cause: NodeJS.ErrnoException) {
    super(cause.message, { cause });
    this.isUntrusted = /CERT|UNABLE_TO_VERIFY/.test(String(cause.code));
  }
}

export interface Response {
  status: number;
  retryAfterSeconds: number;
  text: string;
}

/**
 * The connections to one gateway. undici aborts a request only once it has a connection, so the
 * requests wait here, and their timeouts do not depend on undici.
 */
export class ConnectionPool {
  readonly #pool: Pool;
  /** The functions that start the waiting requests, oldest first. */
  readonly #queue = new Set<() => void>();
  #activeCount = 0;
  #connectingCount = 0;
  #responseTime = 0;

  constructor(origin: string, connectTimeoutMs: number, ca?: string | Buffer) {
    const openSocket = buildConnector({ ca, allowH2: false, timeout: connectTimeoutMs });
    const connect: buildConnector.connector = (options, callback) => {
      this.#connectingCount++;
      openSocket(options, (error, socket) => {
        this.#connectingCount--;
        if (error) return callback(new ConnectError(error), null);
        callback(null, socket);
        this.#startWaitingRequests();
      });
    };
    this.#pool = new Pool(origin, { connect, connections: MAX_CONNECTION_COUNT });
  }

  /** Finishes the waiting requests too. */
  close(): Promise<void> {
    for (const startRequest of this.#queue) startRequest();
    this.#queue.clear();
    return this.#pool.close();
  }

  /**
   * `timeoutMs` runs from the request's start. While it waits, it runs from the gateway's last
   * response, so a queue before a healthy gateway causes no failover.
   */
  sendRequest(
    options: Dispatcher.RequestOptions,
    timeoutMs: number,
    deadline: number,
  ): Promise<Response> {
    return new Promise((resolve, reject) => {
      const controller = new AbortController();
      let startTime = performance.now();
      let timer: NodeJS.Timeout;
      const startRequest = () => {
        startTime = performance.now();
        this.#activeCount++;
        void this.#fetchResponse({ ...options, signal: controller.signal })
          .then(resolve, reject)
          .finally(() => {
            clearTimeout(timer);
            this.#activeCount--;
            this.#startWaitingRequests();
          });
      };
      const checkTimeout = () => {
        if (this.#queue.has(startRequest)) startTime = Math.max(startTime, this.#responseTime);
        const remainingMs = Math.min(deadline, startTime + timeoutMs) - performance.now();
        if (remainingMs > 0) {
          timer = setTimeout(checkTimeout, Math.ceil(remainingMs));
          return;
        }
        const error = new Error("no response before the attempt's timeout");
        reject(this.#queue.delete(startRequest) ? new ConnectError(error) : error);
        controller.abort(error);
      };
      this.#queue.add(startRequest);
      checkTimeout();
      this.#startWaitingRequests();
    });
  }

  #startWaitingRequests(): void {
    for (const startRequest of this.#queue) {
      if (this.#activeCount >= MAX_CONNECTION_COUNT) return;
      if (this.#connectingCount >= MAX_CONNECTING_COUNT) return;
      this.#queue.delete(startRequest);
      startRequest();
    }
  }

  async #fetchResponse(options: Dispatcher.RequestOptions): Promise<Response> {
    const response = await this.#pool.request(options);
    this.#responseTime = performance.now();
    const retryAfterSeconds = Number(response.headers["retry-after"]) || 0;
    return { status: response.statusCode, retryAfterSeconds, text: await response.body.text() };
  }
}
