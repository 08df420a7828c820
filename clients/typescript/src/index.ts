export { Client, type ClientOptions } from "./client.js";
export { ApiError, CertificateError, UnavailableError } from "./errors.js";
export { deriveId, generateId } from "./ids.js";
export type * from "./types.js";
