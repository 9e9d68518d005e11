// From the wire's values to the caller's.

import { LIMITS, STATUSES } from "./encode.js";
import type * as feed from "./gen/meridian/v1/feed_pb.js";
import type * as ledger from "./gen/meridian/v1/ledger_pb.js";
import * as operations from "./gen/meridian/v1/operations_pb.js";
import * as types from "./gen/meridian/v1/types_pb.js";
import type {
  Amendment,
  Commit,
  DebitLimit,
  Decided,
  Event,
  Identity,
  Leg,
  Limit,
  LineDetails,
  NamedWallet,
  Operation,
  Posting,
  Recorded,
  Remainder,
  Status,
  Wallet,
} from "./values.js";

export function identityOf(wire?: { owner?: bigint; id?: types.TransferId }): Identity<bigint> {
  return { owner: wire?.owner ?? 0n, id: ((wire?.id?.high ?? 0n) << 64n) | (wire?.id?.low ?? 0n) };
}

/** As the commands spell it. Release 0.1.0 gave none, and declined only for funds. */
export function reasonOf(reason = types.DeclineReason.UNSPECIFIED): string {
  return spelled(types.DeclineReason, reason || types.DeclineReason.FUNDS, "reason");
}

function spelled(names: Record<number, string>, value: number, unknown: string): string {
  return (names[value] ?? `${unknown}-${value}`).toLowerCase().replaceAll("_", "-");
}

/** One that this version does not know surely forbids something. */
function statusOf(wire: operations.WalletStatus): Status {
  return (Object.keys(STATUSES) as Status[]).find((it) => STATUSES[it] === wire) ?? "frozen";
}

export function walletOf(wire: operations.Wallet): Wallet {
  const { currency, posted, held, overdraftLimit, maxBalance } = wire;
  const [status, debitLimit] = [statusOf(wire.status), wire.debitLimit && debitLimitOf(wire.debitLimit)];
  return { currency, posted, held, overdraftLimit, status, maxBalance, debitLimit };
}

function debitLimitOf({ amount, windowNanos }: DebitLimit): DebitLimit {
  return { amount, windowNanos };
}

function changeOf({ change }: operations.Operation_Amendment): Partial<Amendment> {
  if (change.case === "status") return { status: statusOf(change.value) };
  if (change.case === "debitLimit") return { debitLimit: debitLimitOf(change.value) };
  if (change.case !== "removeLimit") return { [change.case ?? "overdraftLimit"]: change.value };
  return { removeLimit: (Object.keys(LIMITS) as Limit[]).find((it) => LIMITS[it] === change.value) };
}

function legOf({ wallet, change }: Leg, currency = ""): Leg {
  return currency === "" ? { wallet, change } : { wallet, change, currency };
}

/** Without any, a request is sent again by the quickest way. */
function labelsOf(keys: string[], metadata: Record<string, string>): Pick<Operation, "keys" | "metadata"> {
  return keys.length + Object.keys(metadata).length === 0 ? {} : { keys, metadata };
}

export function namedOf({ wallet, name, class: walletClass }: types.NamedWallet): NamedWallet {
  return { wallet, name, class: walletClass };
}

function requestOf(wire: operations.Operation): Operation | undefined {
  const { kind, reference, validUntil, keys, metadata } = wire;
  const write = { ...identityOf(wire), reference, validUntil, ...labelsOf(keys, metadata) };
  const legsOf = (legs: operations.Operation_Leg[]): Leg[] => legs.map((it) => legOf(it, it.currency));
  switch (kind.case) {
    case "transfer": {
      const { legs, refunds, privileged } = kind.value;
      return {
        ...write,
        kind: "transfer",
        legs: legsOf(legs),
        refunds: refunds && identityOf(refunds),
        privileged,
      };
    }
    case "hold": {
      const { legs, expiry, replaces } = kind.value;
      return {
        ...write,
        kind: "hold",
        legs: legsOf(legs),
        [expiry.case ?? "expiresAt"]: expiry.value,
        replaces: replaces && identityOf(replaces),
      };
    }
    case "capture": {
      const { legs, hold, keepRest, allowTip } = kind.value;
      return { ...write, kind: "capture", legs: legsOf(legs), hold: identityOf(hold), keepRest, allowTip };
    }
    case "void":
      return { ...write, kind: "void", hold: identityOf(kind.value.hold) };
    case "amendment":
      return { ...write, ...changeOf(kind.value), kind: "amendment", wallet: kind.value.wallet };
    case undefined:
      return undefined;
  }
}

interface WireRecord {
  transfer?: types.Transfer;
  operation?: operations.RecordedOperation;
}

function recordedOf({ transfer, operation }: WireRecord): Recorded {
  const { owner, id } = identityOf(transfer);
  const [reference, steps] = [transfer?.reference ?? "", operation?.steps];
  const legs = transfer?.legs.map((leg, at) => legOf(leg, steps?.[at]?.currency ?? transfer.currency)) ?? [];
  const [keys, metadata] = [transfer?.keys ?? [], transfer?.metadata ?? {}];
  const request = (operation?.request && requestOf(operation.request)) ?? {
    id,
    owner,
    legs,
    reference,
    ...labelsOf(keys, metadata),
  };
  const { RESERVE, REPLACE, RELEASE } = operations.RecordedOperation_Step_Action;
  const held = steps?.map(({ action, amount }) =>
    action === RESERVE || action === REPLACE ? amount : action === RELEASE ? -amount : 0n,
  );
  return { owner, id, legs, reference, keys, metadata, request, held };
}

export function decidedOf(wire: WireRecord, { timestamp, declinedWallet, reason }: types.Outcome): Decided {
  const operation = recordedOf(wire);
  return declinedWallet === undefined
    ? { state: "confirmed", timestamp, operation }
    : { state: "declined", timestamp, operation, wallet: declinedWallet, reason: reasonOf(reason) };
}

export function postingOf(line: ledger.StatementLine, withReference: boolean): Posting {
  const { position, change, balanceAfter, cursor } = line;
  const { owner, id } = identityOf(position);
  const reference = withReference ? line.reference : undefined;
  const [timestamp, details] = [position?.timestamp ?? 0n, line.details && detailsOf(line.details)];
  return { timestamp, owner, id, change, balanceAfter, cursor, reference, details };
}

function detailsOf({ kind, counterparty, heldChange, original }: operations.LineDetails): LineDetails {
  return {
    kind: spelled(operations.LineDetails_Kind, kind, "kind"),
    counterparty,
    heldChange,
    original: original && identityOf(original),
  };
}

export function remainderOf({ holdState, replacedBy, captured, legs }: operations.Remainder): Remainder {
  return {
    holdState: holdState ? spelled(operations.HoldState, holdState, "state") : undefined,
    replacedBy: replacedBy && identityOf({ id: replacedBy }).id,
    captured,
    legs: legs.map(({ wallet, left, refunded }) => ({ wallet, left, refunded })),
  };
}

export function commitOf(wire: ledger.Commit): Commit {
  return { timestamp: wire.timestamp, operation: recordedOf(wire), cursor: wire.cursor };
}

export function eventOf({ timestamp, cursor, currency, kind }: feed.Event): Event {
  if (kind.case === "decided" && kind.value.outcome) {
    return {
      timestamp,
      cursor,
      kind: "decided",
      currency,
      decided: decidedOf(kind.value, kind.value.outcome),
    };
  }
  if (kind.case === "opened") {
    const { wallets, openingBalance: balance, overdraftLimit } = kind.value;
    const [terms, names] = [{ currency, balance, overdraftLimit }, kind.value.names.map(namedOf)];
    return { timestamp, cursor, kind: "opened", wallets, terms, names };
  }
  return { timestamp, cursor, kind: kind.case === "complete" ? "complete" : "other" };
}
