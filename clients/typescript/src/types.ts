// The fields have the names of the HTTP API. Account IDs, amounts in minor units and references are
// `bigint`, so that they are exact.

export interface Leg {
  from: bigint;
  to: bigint;
  amount: bigint;
  asset: number;
}

/** `code` has 16 bits, `reference` 128 bits, and `memo` up to 128 bytes. */
export interface Annotations {
  code?: number;
  reference?: bigint;
  memo?: string;
}

/** An absent limit keeps the default, or the present value. `null` removes a cap. */
export interface Limits {
  floor?: bigint;
  ceiling?: bigint;
  debit_cap_per_block?: bigint | null;
  credit_cap_per_block?: bigint | null;
  debit_cap_per_day?: bigint | null;
  credit_cap_per_day?: bigint | null;
  debit_cap_per_month?: bigint | null;
  credit_cap_per_month?: bigint | null;
  debit_count_per_day?: number | null;
  credit_count_per_day?: number | null;
  debits_frozen?: boolean;
  credits_frozen?: boolean;
  utc_offset_seconds?: number;
}

/** Applies all of 1 to 16 legs, or none. */
export interface Transfer extends Annotations {
  type: "transfer";
  id: string;
  legs: readonly Leg[];
}

/** Credits one account and increases the asset's supply. */
export interface Mint extends Annotations, Omit<Leg, "from"> {
  type: "mint";
  id: string;
}

/** Debits one account and decreases the asset's supply. */
export interface Burn extends Annotations, Omit<Leg, "to"> {
  type: "burn";
  id: string;
}

/** Moves the available balance above `keep`, as far as `max_amount` and the limits allow. */
export interface Sweep extends Annotations, Omit<Leg, "amount"> {
  type: "sweep";
  id: string;
  keep?: bigint;
  max_amount?: bigint;
}

/** Reserves `amount` until it is captured, voided or expires. `to` binds the payee. */
export type Hold = Annotations &
  Omit<Leg, "to"> & { type: "hold"; id: string; to?: bigint } & (
    { expires_in_seconds: number } | { expires_at: Date }
  );

/** Pays `amount` of a hold, by default its remainder. `extra_legs` commit or fail with it. */
export interface Capture extends Annotations {
  type: "capture";
  key: string;
  /** Can also name a transfer, of which `leg` selects one of several legs. */
  hold_id: string;
  to?: bigint;
  amount?: bigint;
  release_remainder?: boolean;
  extra_legs?: readonly Leg[];
  leg?: number;
}

/** Releases the remainder of a hold. */
export interface Void extends Annotations {
  type: "void";
  key: string;
  hold_id: string;
}

/** Pays a transfer or a capture back. The default is the remainder of every leg. */
export interface Refund extends Annotations {
  type: "refund";
  key: string;
  payment_id: string;
  amount?: bigint;
  legs?: readonly { leg: number; amount?: bigint }[];
}

export interface CreateAccount extends Limits {
  type: "create_account";
  id: string;
  account: bigint;
  asset: number;
  reference?: bigint;
}

export interface UpdateAccount extends Limits {
  type: "update_account";
  id: string;
  account: bigint;
}

/** Makes the outcome of `id` definite: `cancelled` if it has none, and else unchanged. */
export interface Cancel {
  type: "cancel";
  id: string;
}

/** `id` and `key` have 1 to 255 bytes. Resending an operation is always safe. */
export type Operation =
  | Transfer
  | Mint
  | Burn
  | Sweep
  | Hold
  | Capture
  | Void
  | Refund
  | CreateAccount
  | UpdateAccount
  | Cancel;

/** `committed` and `refused` are final. After `unknown`, resend the operation or cancel its ID. */
export type Status = "committed" | "refused" | "invalid" | "unknown";

export interface Result {
  /** Is `null` for a settlement, which has a `key`. */
  id: string | null;
  key?: string;
  status: Status;
  block?: number;
  replayed?: boolean;
  reason?: string;
  account?: bigint;
  /** Of a committed sweep or settlement. */
  amount?: bigint;
  settlement_id?: string;
  field?: string;
  message?: string;
}

/** An account as of `block`. `balance` includes `held`. A usage is `null` without its limit. */
export interface Account extends Required<Limits> {
  id: bigint;
  asset: number;
  balance: bigint;
  held: bigint;
  available: bigint;
  block: number;
  reference: bigint;
  debited_this_day: bigint | null;
  credited_this_day: bigint | null;
  debited_this_month: bigint | null;
  credited_this_month: bigint | null;
  debit_count_this_day: number | null;
  credit_count_this_day: number | null;
}

/** A stored operation with its outcome. Only a lookup by ID has a hold's `state` and `remainder`. */
export interface Payment extends Annotations, Partial<Leg> {
  id: string;
  uuid?: string;
  type: Operation["type"] | "expiry";
  status: Status;
  block: number;
  timestamp: Date;
  reason?: string;
  account?: bigint;
  actor?: string;
  /** If read ranges hide some legs, each other has in `leg` the index by which a settlement selects it. */
  legs?: (Leg & { leg?: number })[];
  keep?: bigint;
  max_amount?: bigint;
  expires_in_seconds?: number;
  expires_at?: Date;
  state?: "open" | "captured" | "voided" | "expired";
  remainder?: bigint;
  key?: string;
  settlement_type?: "capture" | "void" | "refund" | "expiry";
  settled_payment_id?: string;
  released_amount?: bigint;
  limits?: Limits;
  lineage?: string;
}

export interface SettlementList {
  legs: (Omit<Leg, "to"> & { leg: number; to: bigint | null; payer: bigint; remainder: bigint })[];
  /** The committed and refused ones, oldest first. */
  settlements: Payment[];
  block: number;
}

export interface FeedQuery {
  /** The previous page's `next_cursor`. Without it, the feed starts at `from_block`. */
  cursor?: string;
  from_block?: number;
  limit?: number;
  /** Seconds to wait if there is no new operation, at most 25. */
  wait?: number;
  /** Each of `partition_count` readers passes its own, from 0, and keeps its own cursor. */
  partition?: number;
  partition_count?: number;
}

/** This page and the earlier ones hold every operation through `block`. */
export interface FeedPage {
  operations: Payment[];
  next_cursor: string;
  block: number;
}

/** `to_time` is excluded, and the other bounds are included. */
export interface EntryQuery {
  cursor?: string;
  limit?: number;
  from_block?: number;
  to_block?: number;
  from_time?: Date;
  to_time?: Date;
}

/** One account's side of a committed leg. A debit's `amount` is negative. */
export interface Entry extends Annotations {
  payment_id: string;
  leg: number;
  type: Payment["type"];
  block: number;
  timestamp: Date;
  amount: bigint;
  asset: number;
  counterparty: bigint | null;
  settlement_type?: "capture" | "refund";
  settled_payment_id?: string;
}

export interface EntryPage {
  entries: Entry[];
  next_cursor: string | null;
  block: number;
}

/** An amount of 1 is 10^-`scale` of the unit `code`. */
export interface Asset {
  id: number;
  code: string;
  scale: number;
}
