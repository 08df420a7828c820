import { createHash, hash, randomUUID } from "node:crypto";

const ID_NAMESPACE = Buffer.from("6d657267656c4564a765722d69647331", "hex");
const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;
const LONE_SURROGATE_PATTERN = /\p{Surrogate}/u;

/** Returns a new UUIDv7. The ledger checks time-ordered IDs for duplicates fastest. */
export function generateId(): string {
  const time = formatTime(Date.now());
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/**
 * Returns the UUIDv7 of a business key, which is the same in every library.
 *
 * `createdAt` is in milliseconds since 1970. Another time is another payment, so take it from your
 * stored order, and never from the clock.
 */
export function deriveId(createdAt: number, key: string): string {
  if (!Number.isInteger(createdAt) || createdAt < 1e11 || createdAt >= 2 ** 48) {
    throw new RangeError(`createdAt must be 10^11 to 2^48 - 1 milliseconds, got ${createdAt}`);
  }
  if (typeof key !== "string" || key === "" || LONE_SURROGATE_PATTERN.test(key)) {
    throw new RangeError(`key must be a non-empty Unicode string, got ${JSON.stringify(key)}`);
  }
  return formatUuid(formatTime(createdAt) + hash("sha256", `${createdAt}:${key}`), 7);
}

/** Returns the UUID under which the ledger stores `id`. Unlike `id`, it is safe in a path. */
export function deriveUuid(id: string): string {
  if (UUID_PATTERN.test(id)) return id;
  return formatUuid(createHash("sha1").update(ID_NAMESPACE).update(id).digest("hex"), 5);
}

function formatTime(milliseconds: number): string {
  return milliseconds.toString(16).padStart(12, "0");
}

function formatUuid(digits: string, version: number): string {
  const variant = "89ab"[parseInt(digits[16], 16) & 3];
  const middle = `${version}${digits.slice(13, 16)}-${variant}${digits.slice(17, 20)}`;
  return `${digits.slice(0, 8)}-${digits.slice(8, 12)}-${middle}-${digits.slice(20, 32)}`;
}
