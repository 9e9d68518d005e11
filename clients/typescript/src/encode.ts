// From the caller's values to the wire's. All is checked here, since one bad item would spoil the batch that it shares.

import { create, type MessageInitShape } from "@bufbuild/protobuf";

import { Invalid } from "./errors.js";
import type { PeriodSchema } from "./gen/meridian/v1/ledger_pb.js";
import * as pb from "./gen/meridian/v1/operations_pb.js";
import { ReadAt_Kind } from "./gen/meridian/v1/types_pb.js";
import type {
  Amendment,
  Id,
  Identity,
  Leg,
  Limit,
  Operation,
  Period,
  ReadAt,
  Status,
  Terms,
  Transfer,
} from "./values.js";

const LEGS_MAX = 1000;
const REFERENCE_BYTES_MAX = 140;
const [KEYS_MAX, METADATA_MAX, LABEL_BYTES_MAX] = [16, 32, 1024];
/** Of a key or a name. */
const TEXT_BYTES_MAX = 128;
const CURRENCY_LENGTH_MAX = 5;
const READ_WALLETS_MAX = 10_000;
const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;

const WRITE_FIELDS = ["kind", "id", "owner", "reference", "validUntil", "keys", "metadata"];
const FIELDS: Readonly<Record<NonNullable<Operation["kind"]>, readonly string[]>> = {
  transfer: [...WRITE_FIELDS, "legs", "currency", "refunds", "privileged"],
  hold: [...WRITE_FIELDS, "legs", "currency", "expiresAt", "expiresAfterNanos", "replaces"],
  capture: [...WRITE_FIELDS, "legs", "currency", "hold", "keepRest", "allowTip"],
  void: [...WRITE_FIELDS, "hold"],
  amendment: [
    ...WRITE_FIELDS,
    "wallet",
    "overdraftLimit",
    "status",
    "maxBalance",
    "debitLimit",
    "removeLimit",
  ],
};
const LEG_FIELDS = ["wallet", "change", "currency"];
export const TERMS_FIELDS = ["currency", "balance", "overdraftLimit"];
export const PERIOD_FIELDS = ["after", "until"];

export const STATUSES: Readonly<Record<Status, pb.WalletStatus>> = {
  open: pb.WalletStatus.OPEN,
  "debits-frozen": pb.WalletStatus.DEBITS_FROZEN,
  "credits-frozen": pb.WalletStatus.CREDITS_FROZEN,
  frozen: pb.WalletStatus.FROZEN,
  closed: pb.WalletStatus.CLOSED,
};

export const LIMITS: Readonly<Record<Limit, pb.WalletLimit>> = {
  "max-balance": pb.WalletLimit.MAX_BALANCE,
  "debit-limit": pb.WalletLimit.DEBIT_LIMIT,
};

export function malformed(why: string): Invalid {
  return new Invalid("MALFORMED", why);
}

/** A misspelt field would otherwise be dropped, and the request would mean something else. */
export function checkFields(what: string, given: object, known: readonly string[]): void {
  if (typeof given !== "object") throw malformed(`${what} must be an object`);
  for (const name of Object.keys(given)) {
    if (!known.includes(name) && (given as Record<string, unknown>)[name] !== undefined) {
      throw malformed(`${what} has no field ${JSON.stringify(name)}, but only: ${known.join(", ")}`);
    }
  }
}

export function flagOf(name: string, value = false): boolean {
  if (typeof value !== "boolean") throw malformed(`${name} must be true or false`);
  return value;
}

/** A `number` is refused, since `19.99 * 100` is not 1999. */
export function signed(name: string, value: bigint): bigint {
  if (typeof value !== "bigint" || BigInt.asIntN(64, value) !== value) {
    throw malformed(`${name} must be a bigint of 64 bits, and not the ${typeof value} ${value}`);
  }
  return value;
}

export function walletOf(value: bigint): bigint {
  if (typeof value !== "bigint" || BigInt.asUintN(64, value) !== value) {
    throw malformed(`a wallet is a bigint from 0 to 2^64 - 1, and not the ${typeof value} ${value}`);
  }
  return value;
}

export function walletsOf(wallets: readonly bigint[]): bigint[] {
  if (wallets.length > READ_WALLETS_MAX) {
    throw new Invalid("OVERSIZED", `a read has at most ${READ_WALLETS_MAX} wallets`);
  }
  return [...wallets].map(walletOf);
}

export interface Halves {
  high: bigint;
  low: bigint;
}

export function idOf(id: Id): Halves {
  const number = typeof id === "string" && UUID.test(id) ? BigInt(`0x${id.replaceAll("-", "")}`) : id;
  if (typeof number !== "bigint" || BigInt.asUintN(128, number) !== number) {
    throw malformed(`an id is a bigint of up to 128 bits or a UUID, and not the ${typeof id} ${id}`);
  }
  return { high: number >> 64n, low: BigInt.asUintN(64, number) };
}

function identityOf(identity: Identity): { owner: bigint; id: Halves } {
  return { owner: walletOf(identity.owner), id: idOf(identity.id) };
}

export function currencyOf(code = ""): string {
  if (typeof code !== "string" || code.length > CURRENCY_LENGTH_MAX) {
    throw new Invalid("CURRENCY_CODE", "a currency is three to five capital letters");
  }
  return code;
}

function checkText(what: string, text: string): void {
  if (typeof text !== "string" || /\p{Surrogate}/u.test(text)) {
    throw malformed(`${what} must be a string of whole characters`);
  }
}

export function shortTextOf(kind: "LABELS" | "NAME", text: string): string {
  const what = kind === "NAME" ? "a name or a class" : "a key";
  checkText(what, text);
  if (Buffer.byteLength(text) > TEXT_BYTES_MAX) throw new Invalid(kind, `${what} is too long`);
  return text;
}

/** A string is refused, or each of its letters would be taken for one. */
export function textsOf(kind: "LABELS" | "NAME", texts: readonly string[]): string[] {
  if (typeof texts === "string") throw malformed("give keys and names as a list");
  return [...texts].map((it) => shortTextOf(kind, it));
}

/** With how many wallets they count as, in the size of a batch. */
function labelsOf(it: Operation): { keys: string[]; metadata: Record<string, string>; weight: number } {
  const metadata: unknown = it.metadata ?? {};
  if (typeof metadata !== "object" || Symbol.iterator in (metadata as object)) {
    throw malformed("give the metadata as a plain object");
  }
  const [keys, entries] = [textsOf("LABELS", it.keys ?? []), Object.entries(it.metadata ?? {})];
  entries.flat().forEach((text) => checkText("each value of the metadata", text));
  const bytes = Buffer.byteLength([...keys, ...entries.flat()].join(""));
  if (keys.length > KEYS_MAX || entries.length > METADATA_MAX || bytes > LABEL_BYTES_MAX) {
    const most = `${KEYS_MAX} keys and ${METADATA_MAX} entries of metadata`;
    throw new Invalid("LABELS", `a write may have ${most}, with ${LABEL_BYTES_MAX} bytes in all`);
  }
  return { keys, metadata: Object.fromEntries(entries), weight: keys.length + entries.length + (bytes >> 6) };
}

export function termsOf(terms: Terms): { currency: string; openingBalance: bigint; overdraftLimit: bigint } {
  return {
    currency: currencyOf(terms.currency),
    openingBalance: signed("balance", terms.balance ?? 0n),
    overdraftLimit: signed("overdraftLimit", terms.overdraftLimit ?? 0n),
  };
}

function referenceOf(text = ""): string {
  checkText("the reference", text);
  if (text !== "" && Buffer.byteLength(text) > REFERENCE_BYTES_MAX) {
    throw new Invalid("REFERENCE_TOO_LONG", `the reference is longer than ${REFERENCE_BYTES_MAX} bytes`);
  }
  return text;
}

function legsOf(legs: readonly Leg[] = [], currency?: string): Required<Leg>[] {
  if (currency && legs.length === 0) {
    throw malformed("`currency` is that of the legs, so it needs `legs`");
  }
  if (legs.length > LEGS_MAX) {
    throw new Invalid("LEG_COUNT", `a transfer has 2 to ${LEGS_MAX} legs, not ${legs.length}`);
  }
  return [...legs].map((leg) => {
    checkFields("a leg", leg, LEG_FIELDS);
    return {
      wallet: walletOf(leg.wallet),
      change: signed("a leg's change", leg.change),
      currency: currencyOf(leg.currency ?? currency),
    };
  });
}

/** The lowest-numbered debited wallet, if there is one. */
function firstPayer(legs: readonly Leg[]): bigint | undefined {
  let payer: bigint | undefined;
  for (const { wallet, change } of legs) {
    if (change < 0n && (payer === undefined || wallet < payer)) payer = wallet;
  }
  return payer;
}

/** A write that shares nothing with its caller, who may change the original while it is under way. */
export type CheckedWrite = { owner: bigint; weight: number } & (
  | { type: "transfer"; id: Halves; legs: Leg[]; currency: string; reference: string }
  | { type: "operation"; operation: pb.Operation }
);

function isPlain(it: Operation): it is Transfer {
  return (
    (it.kind === undefined || it.kind === "transfer") &&
    !it.refunds &&
    !flagOf("privileged", it.privileged) &&
    it.validUntil === undefined &&
    it.keys === undefined &&
    it.metadata === undefined
  );
}

export function writeOf(it: Operation): CheckedWrite {
  const kindName = it.kind ?? "transfer";
  const what = it.kind ? `this ${kindName}` : "an operation without a `kind` is a transfer, which";
  checkFields(what, it, chosen("kind", FIELDS, kindName));
  const [id, reference] = [idOf(it.id), referenceOf(it.reference)];
  const named = it.owner === undefined ? undefined : walletOf(it.owner);
  const legs = legsOf("legs" in it ? it.legs : [], "currency" in it ? it.currency : undefined);
  const currency = legs[0]?.currency ?? "";
  if (
    it.kind === undefined &&
    ("hold" in it || "replaces" in it || "expiresAt" in it || "expiresAfterNanos" in it)
  ) {
    throw malformed("a hold, capture or void must have its `kind`, or it would be taken for a transfer");
  }
  if (isPlain(it) && legs.every((leg) => leg.currency === currency)) {
    // Without a debit it is invalid, whatever its owner.
    const owner = named ?? firstPayer(legs) ?? 0n;
    return { type: "transfer", owner, weight: 1 + legs.length, id, legs, currency, reference };
  }
  const [kind, usualOwner] = kindOf(it, legs);
  const owner = named ?? usualOwner ?? firstPayer(legs);
  const validUntil = it.validUntil === undefined ? undefined : signed("validUntil", it.validUntil);
  const { keys, metadata, weight } = labelsOf(it);
  const operation = create(pb.OperationSchema, { id, owner, kind, validUntil, reference, keys, metadata });
  return { type: "operation", owner: owner ?? 0n, weight: 2 + legs.length + weight, operation };
}

type Kind = MessageInitShape<typeof pb.OperationSchema>["kind"];

function kindOf(it: Operation, legs: Required<Leg>[]): [Kind, usualOwner?: bigint] {
  switch (it.kind) {
    case undefined:
    case "transfer": {
      const refunds = it.refunds && identityOf(it.refunds);
      const value = { legs, refunds, privileged: flagOf("privileged", it.privileged) };
      return [{ case: "transfer", value }, refunds?.owner];
    }
    case "hold": {
      const [name, value] = oneOf({ expiresAt: it.expiresAt, expiresAfterNanos: it.expiresAfterNanos });
      const [expiry, replaces] = [
        { case: name, value: signed(name, value) },
        it.replaces && identityOf(it.replaces),
      ];
      return [{ case: "hold", value: { legs, expiry, replaces } }, replaces?.owner];
    }
    case "capture": {
      const hold = identityOf(it.hold);
      return [
        {
          case: "capture",
          value: {
            legs,
            hold,
            keepRest: flagOf("keepRest", it.keepRest),
            allowTip: flagOf("allowTip", it.allowTip),
          },
        },
        hold.owner,
      ];
    }
    case "void":
      return [{ case: "void", value: { hold: identityOf(it.hold) } }, it.hold.owner];
    case "amendment":
      return [{ case: "amendment", value: { wallet: walletOf(it.wallet), change: changeOf(it) } }, it.wallet];
  }
}

type Change = MessageInitShape<typeof pb.Operation_AmendmentSchema>["change"];

function changeOf({ overdraftLimit, status, maxBalance, debitLimit, removeLimit }: Amendment): Change {
  const [name, value] = oneOf<string, unknown>({
    overdraftLimit,
    status,
    maxBalance,
    debitLimit,
    removeLimit,
  });
  if (name === "overdraftLimit" || name === "maxBalance")
    return { case: name, value: signed(name, value as bigint) };
  if (name === "status") return { case: name, value: chosen(name, STATUSES, value) };
  if (!debitLimit) return { case: "removeLimit", value: chosen(name, LIMITS, value) };
  checkFields("debitLimit", debitLimit, ["amount", "windowNanos"]);
  const [amount, windowNanos] = [
    signed("amount", debitLimit.amount),
    signed("windowNanos", debitLimit.windowNanos),
  ];
  return { case: "debitLimit", value: { amount, windowNanos } };
}

function chosen<V>(what: string, values: Readonly<Record<string, V>>, name: unknown): V {
  const value = typeof name === "string" && Object.hasOwn(values, name) ? values[name] : undefined;
  if (value === undefined) throw malformed(`a ${what} is one of: ${Object.keys(values).join(", ")}`);
  return value;
}

function oneOf<K extends string, V>(choices: Record<K, V | undefined>): [K, V] {
  const [given, ...others] = Object.entries(choices).filter(([, value]) => value !== undefined);
  if (!given || others.length > 0) {
    throw malformed(`give exactly one of ${Object.keys(choices).join(" and ")}`);
  }
  return given as [K, V];
}

export interface WireReadAt {
  kind: ReadAt_Kind;
  nanos: bigint;
}

export function readAtOf(at: ReadAt = "strong"): WireReadAt {
  if (at === "strong") return { kind: ReadAt_Kind.STRONG, nanos: 0n };
  if (at === "leased") return { kind: ReadAt_Kind.LEASED, nanos: 0n };
  if (at === "unblocked") return { kind: ReadAt_Kind.UNBLOCKED, nanos: 0n };
  return typeof at === "object"
    ? { kind: ReadAt_Kind.STALE, nanos: signed("staleNanos", at.staleNanos) }
    : { kind: ReadAt_Kind.TIMESTAMP, nanos: signed("a timestamp", at) };
}

export function afterOf(
  after: string | bigint = 0n,
): { case: "afterCursor"; value: string } | { case: "afterTimestamp"; value: bigint } {
  return typeof after === "string"
    ? { case: "afterCursor", value: after }
    : { case: "afterTimestamp", value: signed("a timestamp", after) };
}

export function periodOf(period: Period): MessageInitShape<typeof PeriodSchema> {
  return { after: afterOf(period.after), until: readAtOf(period.until) };
}
