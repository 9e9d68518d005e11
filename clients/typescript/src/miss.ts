import { Denied, HalfApplied, Invalid, type MeridianError } from "./errors.js";
import { type Failure, Invalid_Kind, Refused_Reason } from "./gen/meridian/v1/types_pb.js";

/** How long a node that is at fault is passed over, and one that has fallen silent or is sick. */
export const SHUN_MS = 250;
export const SHUN_SILENT_MS = 2000;

/**
 * The end of a try that got no answer. A status code does not prove that it had no effect, since a broken
 * connection gives the same codes as a refusal. Only the node's own word does, or not having sent it.
 */
export interface Miss {
  message: string;
  noEffect?: boolean;
  isUnsent?: boolean;
  /** Set if trying again cannot help. */
  permanent?: MeridianError;
  /** Set if the call was denied as a whole. */
  denial?: "token" | "role";
  shunMs?: number;
  /** Set if the node has no room. */
  retryAfterMs?: number;
  /** What has no room is only the caller's share of that node. */
  isOverLimit?: boolean;
  /** Set if the node is sent more than it can do. */
  excess?: "busy" | "lasting";
}

export function late(address: string, shunMs = 0): Miss {
  return { message: `${address}: no answer came in time`, shunMs };
}

export function broken(address: string, why: string): Miss {
  return { message: `${address}: ${why}`, shunMs: SHUN_MS };
}

export function unsent(miss: Miss): Miss {
  return { ...miss, noEffect: true, isUnsent: true };
}

const DENIALS = [Invalid_Kind.DEBIT_DENIED, Invalid_Kind.READ_DENIED, Invalid_Kind.NOT_PERMITTED];
const CLOCK_REFUSALS = [
  Refused_Reason.CLOCK_UNSYNCHRONISED,
  Refused_Reason.CLOCK_TOO_UNCERTAIN,
  Refused_Reason.CLOCK_NOT_JOINED,
  Refused_Reason.NO_WITNESS,
];

/** What the node's own word amounts to. */
export function said(address: string, word: Failure | undefined): Miss {
  const [why, message] = [word?.message ?? "", `${address}: ${word?.message}`];
  switch (word?.class.case) {
    case "invalid": {
      const { kind, wallet, timestamp } = word.class.value;
      const isDenial = DENIALS.includes(kind);
      const name = Invalid_Kind[kind] ?? "UNSPECIFIED";
      const permanent = isDenial ? new Denied(why) : new Invalid(name, why, wallet, timestamp);
      return { message, noEffect: true, permanent };
    }
    case "refused": {
      const { reason, retryAfterNanos, limit, cause } = word.class.value;
      const [shunMs, retryAfterMs] = [
        CLOCK_REFUSALS.includes(reason) ? SHUN_MS : 0,
        Number(retryAfterNanos) / 1e6,
      ];
      const excess = cause === "busy" || cause === "lasting" ? cause : undefined;
      return { message, noEffect: true, shunMs, retryAfterMs, isOverLimit: limit !== "", excess };
    }
    case "halfApplied":
      return { message, permanent: new HalfApplied(why) };
    default:
      return { message };
  }
}
