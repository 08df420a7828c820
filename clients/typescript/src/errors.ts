// A refusal and an unknown outcome are results, not errors.

/** The gateway rejected a request for a reason that a retry cannot fix. */
export class ApiError extends Error {
  override name = "ApiError";

  constructor(
    readonly status: number,
    readonly code: string,
    readonly detail: string,
  ) {
    super(`${status} ${code}: ${detail}`);
  }
}

/** No gateway answered a read before the timeout. */
export class UnavailableError extends Error {
  override name = "UnavailableError";
}

/** The certificate of every gateway failed verification. */
export class CertificateError extends Error {
  override name = "CertificateError";
}
