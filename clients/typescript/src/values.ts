// Wallets, amounts and timestamps are all `bigint`. Amounts are whole minor units, such as cents, and
// timestamps are nanoseconds of true time since 1970.

/** A whole number of up to 128 bits, or a UUID with its hyphens. Save it before the write is sent. */
export type Id = bigint | string;

/** Makes a UUIDv7. Such ids rise with time, so a node need not search old history to know that one is new. */
export function newId(): string {
  const millis = Date.now().toString(16).padStart(12, "0");
  return `${millis.slice(0, 8)}-${millis.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

/** Names an operation. */
export interface Identity<I extends Id = Id> {
  owner: bigint;
  id: I;
}

export interface Leg {
  wallet: bigint;
  /** Negative for a debit. */
  change: bigint;
  /** The wallet must hold it. The legs of each currency sum to zero. */
  currency?: string;
}

/** However often one owner and id are sent, they have one outcome. */
export interface Write {
  id: Id;
  /** By default the lowest-numbered debited wallet, or for a capture, void or refund its original's owner. */
  owner?: bigint;
  /** Free text of up to 140 bytes. */
  reference?: string;
  /** The last timestamp at which it may commit. Give the same on every try. */
  validUntil?: bigint;
  /** What `find` finds it by, such as "order:17". At most 16, of up to 128 bytes each. */
  keys?: readonly string[];
  /** At most 32 entries. With the keys they have at most 1,024 bytes. */
  metadata?: Readonly<Record<string, string>>;
}

export interface Transfer extends Write {
  kind?: "transfer";
  /** On 2 to 1,000 different wallets. */
  legs: readonly Leg[];
  /** That of each leg that names none. */
  currency?: string;
  /** The transfer or capture that it reverses part of. */
  refunds?: Identity;
  /** It may pass a limit or a freeze, as a chargeback must. That takes a token which allows it. */
  privileged?: boolean;
}

/** Reserves the debits of its legs. Give it one of the two expiries, and if all its legs are zero, its payer as `owner`. */
export interface Hold extends Write {
  kind: "hold";
  legs: readonly Leg[];
  expiresAt?: bigint;
  /** Counted from the hold's own timestamp. */
  expiresAfterNanos?: bigint;
  /** An open hold that ends as this one is placed. Its owner is then the default. */
  replaces?: Identity;
}

/** Posts held money. */
export interface Capture extends Write {
  kind: "capture";
  hold: Identity;
  /** They may debit only the held wallets. Without any, it takes all that is left. */
  legs?: readonly Leg[];
  /** Otherwise the rest is freed. */
  keepRest?: boolean;
  /** The debits may exceed what is left, if the funds allow. */
  allowTip?: boolean;
}

/** Frees all that is left of a hold. */
export interface Void extends Write {
  kind: "void";
  hold: Identity;
}

/** Changes one of a wallet's terms. */
export interface Amendment extends Write {
  kind: "amendment";
  wallet: bigint;
  overdraftLimit?: bigint;
  status?: Status;
  /** A credit that would take the posted balance above this is declined. */
  maxBalance?: bigint;
  debitLimit?: DebitLimit;
  removeLimit?: Limit;
}

/** The most that a wallet's held money and its debits in a rolling window may come to. */
export interface DebitLimit {
  amount: bigint;
  windowNanos: bigint;
}

export type Limit = "max-balance" | "debit-limit";

export type Operation = Transfer | Hold | Capture | Void | Amendment;

/** `closed` is for good, and needs a wallet with nothing posted or held. */
export type Status = "open" | "debits-frozen" | "credits-frozen" | "frozen" | "closed";

/** Which snapshot a read sees. A timestamp has exactly the transfers at or below it. */
export type ReadAt = "strong" | "leased" | "unblocked" | bigint | { staleNanos: bigint };

/** A stretch of the commit order. By default, everything confirmed so far. */
export interface Period {
  /** The cursor of the last row that was handled, or a timestamp. Rows share timestamps, so resume by cursor. */
  after?: string | bigint;
  until?: ReadAt;
}

export interface FeedQuery {
  /** As in {@link Period}. */
  after?: string | bigint;
  /** The watermark with which it ends. By default it never does. */
  until?: bigint;
  /** One of `count`, from zero. They split the shards. */
  partition?: { index: number; count: number };
}

/** What a wallet is opened with. */
export interface Terms {
  currency: string;
  balance?: bigint;
  overdraftLimit?: bigint;
}

export interface Opened {
  /** All the wallets exist from then on. */
  timestamp: bigint;
  /** After a retry it may be too low. */
  created: bigint;
}

/** Neither its name nor its class ever changes, so it may be cached. */
export interface NamedWallet {
  wallet: bigint;
  name: string;
  /** Empty if it has none. */
  class: string;
}

/** It contains true time. */
export interface Interval {
  earliest: bigint;
  latest: bigint;
}

export interface Snapshot<T> {
  timestamp: bigint;
  /** In the order asked. */
  values: T[];
}

/** It can spend `posted - held + overdraftLimit`. */
export interface Wallet {
  currency: string;
  posted: bigint;
  held: bigint;
  overdraftLimit: bigint;
  status: Status;
  maxBalance?: bigint;
  debitLimit?: DebitLimit;
}

/** It leaves out the undecided transfers, and gives the most that they can take and add. */
export interface SettledBalance {
  balance: bigint;
  debitsInDoubt: bigint;
  creditsInDoubt: bigint;
}

export interface OpenHold {
  hold: Identity<bigint>;
  /** What it still reserves of this wallet. */
  amount: bigint;
  expiresAt: bigint;
}

/** An operation as the ledger has it. */
export interface Recorded extends Identity<bigint> {
  /** What it posts if it is confirmed. A hold's are all zero. */
  legs: Leg[];
  reference: string;
  keys: string[];
  metadata: Record<string, string>;
  /** As it was sent. */
  request: Operation;
  /** How it changes what each leg's wallet has held. A plain transfer has none. */
  held?: bigint[];
}

export type Decided =
  | { state: "confirmed"; timestamp: bigint; operation: Recorded }
  | { state: "declined"; timestamp: bigint; operation: Recorded; wallet: bigint; reason: string };

/** After `nothing`, a copy that is still on its way can commit only above `timestamp`. */
export type Found = Decided | { state: "pending" } | { state: "nothing"; timestamp: bigint };

/** A row of a statement. */
export interface Posting extends Identity<bigint> {
  timestamp: bigint;
  change: bigint;
  balanceAfter: bigint;
  cursor: string;
  /** These two come only if references were asked for. */
  reference?: string;
  details?: LineDetails;
}

/** What an operation was, as one of its wallets sees it. */
export interface LineDetails {
  /** `transfer`, `refund`, `hold`, `capture`, `void` or `terms`. */
  kind: string;
  /** The wallet with the largest leg on the other side. */
  counterparty?: bigint;
  heldChange: bigint;
  /** The hold that it settles, or the transfer that it refunds. */
  original?: Identity<bigint>;
}

/** What has become of a hold, transfer or capture. No amount is negative. */
export interface Remainder {
  /** Of a hold: `open`, `captured`, `voided`, `expired` or `replaced`. */
  holdState?: string;
  /** The id of the hold that has replaced it, which has the same owner. */
  replacedBy?: bigint;
  /** What a hold's captures have paid, if it has one currency. */
  captured?: bigint;
  /** A hold's debits, or the legs of anything else. `left` can still be captured or refunded. */
  legs: { wallet: bigint; left: bigint; refunded: bigint }[];
}

/** A row of the journal. */
export interface Commit {
  timestamp: bigint;
  operation: Recorded;
  cursor: string;
}

/** `timestamp` is its place in the feed. After `complete`, nothing more comes at or below that. */
export type Event = { timestamp: bigint; cursor: string } & (
  | { kind: "decided"; currency: string; decided: Decided }
  | { kind: "opened"; wallets: bigint[]; terms: Required<Terms>; names: NamedWallet[] }
  | { kind: "complete" | "other" }
);

export interface WalletBalance {
  wallet: bigint;
  currency: string;
  balance: bigint;
}

/** Money is conserved if the two sums are equal. */
export interface Total {
  currency: string;
  wallets: bigint;
  balance: bigint;
  openingBalance: bigint;
}
