const BIGINT_FIELDS = new Set(
  `account amount available balance ceiling counterparty credit_cap_per_block credit_cap_per_day
  credit_cap_per_month credited_this_day credited_this_month debit_cap_per_block debit_cap_per_day
  debit_cap_per_month debited_this_day debited_this_month floor from held keep max_amount payer
  reference released_amount remainder to`.split(/\s+/),
);

/** Throws for an unsafe number, which may be rounded, and for NaN, which JSON turns into `null`. */
export function encodeJson(value: object): string {
  return JSON.stringify(value, (name, field: unknown) => {
    if (typeof field === "number" && !Number.isSafeInteger(field)) {
      throw new RangeError(`${name} must be a bigint or a safe integer, got ${field}`);
    }
    return typeof field === "bigint" ? field.toString() : field;
  });
}

/** Replaces the API's decimal strings with `bigint`, and its times with `Date`, in place. */
export function convertFields(value: object): void {
  const fields = value as Record<string, unknown>;
  for (const name in fields) {
    const field = fields[name];
    if (Array.isArray(field)) {
      for (const item of field) if (typeof item === "object") convertFields(item as object);
    } else if (typeof field === "object" && field !== null) {
      convertFields(field);
    } else if (typeof field === "string") {
      if (BIGINT_FIELDS.has(name)) fields[name] = BigInt(field);
      else if (name === "timestamp" || name === "expires_at") fields[name] = new Date(field);
    }
  }
}
