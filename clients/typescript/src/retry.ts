// When to try again, and what may be said of a request whose tries have all failed.

import type { Cluster } from "./cluster.js";
import { HalfApplied, type MeridianError, Refused, Unknown } from "./errors.js";
import { late, type Miss } from "./miss.js";
import { type Node, SILENCE_MS } from "./node.js";

/** How long a live node gets for a short call before another is asked too. */
export const PATIENCE_MS = 1000;
const FREE_MOVES = 3;
const BACKOFF_FIRST_MS = 10;
const BACKOFF_MS_MAX = 320;
const RETRIES_MAX = 4096;
const TRICKLE_MS = 5;
/** The part of its time for which a request waits for room. */
const ROOM_SHARE = 1 / 5;

/** Limits wasted retries to a tenth of the successes, so that overload cannot feed on itself. */
export class Budget {
  #spent = 0;
  #at = 0;

  earn(onPaidRetry: boolean): void {
    this.#spent = Math.max(this.#spent - (onPaidRetry ? 1.1 : 0.1), 0);
  }

  spend(): boolean {
    const now = performance.now();
    [this.#spent, this.#at] = [Math.max(this.#spent - (now - this.#at) / TRICKLE_MS, 0), now];
    if (this.#spent + 1 > RETRIES_MAX) return false;
    this.#spent++;
    return true;
  }
}

export function anyWallet(): bigint {
  return BigInt(Math.floor(Math.random() * 2 ** 48));
}

/** Those of one request. */
export class Tries {
  failures = 0;
  tried: readonly Node[] = [];
  /** A try was sent, and its node did not rule it out. */
  isInDoubt = false;
  last: Miss | undefined;
  /** The tries that have shown work, by the failures before each. */
  #working: Set<number> | undefined;

  constructor(
    readonly wallet: bigint,
    readonly writes = false,
    /** A healthy node may take seconds, so it is waited for. */
    readonly isSlow = false,
  ) {}

  /** By a part without rows. Only a few tries do, or an answer that always broke would be retried for ever. */
  earnsTime(): boolean {
    const working = (this.#working ??= new Set());
    if (working.size <= FREE_MOVES) working.add(this.failures);
    return working.has(this.failures);
  }

  /** It would end so. A late answer is better than that, so it is never held back. */
  get isUnknown(): boolean {
    return this.writes && this.isInDoubt;
  }

  get isRejected(): boolean {
    return this.last?.permanent !== undefined;
  }

  /** How long to wait for something. It grows, so that a slow cluster can still be used. */
  grown(firstMs: number): number {
    return firstMs << Math.min(this.failures, 4);
  }

  backoffMs(): number {
    const doubled = Math.min(BACKOFF_FIRST_MS * 2 ** (this.failures - 1), BACKOFF_MS_MAX);
    return Math.max(doubled, this.last?.retryAfterMs ?? 0) * (1 + Math.random());
  }

  /** Returns the time until the next try. */
  failed(node: Node, miss: Miss): number {
    this.failures++;
    this.last = miss;
    // Another node would only pass the work on to the one that has no room.
    this.tried = miss.retryAfterMs && !miss.isOverLimit ? [] : [...this.tried, node];
    if (miss.shunMs) node.blame(miss.shunMs);
    return node.isShunned && !miss.retryAfterMs && this.failures <= FREE_MOVES ? 0 : this.backoffMs();
  }

  /** Even "invalid" does not settle an earlier try, which a paused node may still hold. */
  error(): MeridianError {
    const [permanent, why] = [this.last?.permanent, this.last?.message ?? "no answer came in time"];
    if (this.isUnknown && !(permanent instanceof HalfApplied)) {
      return new Unknown(`it may have taken effect, so send the same request again: ${why}`);
    }
    return permanent ?? new Refused(why);
  }
}

/** One try. Whoever sends it calls one of the two methods, once. */
export interface Try<T> {
  readonly node: Node;
  readonly request: { readonly isOver: boolean; readonly deadline: number };
  answer(value: T): void;
  miss(miss: Miss): void;
}

/**
 * Sends tries until one is answered. A try that is slow is not cancelled when the next is sent, so its answer
 * still counts. A write fails with anything but `Unknown` only if no try of it can still take effect.
 */
export class Request<T> {
  isOver = false;
  readonly deadline: number;
  #open = 0;
  /** The try whose failure leads to the next. */
  #current: Try<T> | undefined;
  #isPaid = false;
  #timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly cluster: Cluster,
    private readonly tries: Tries,
    private readonly send: (attempt: Try<T>) => void,
    private readonly settle: (result: T | MeridianError) => void,
  ) {
    this.deadline = performance.now() + cluster.timeoutMs;
  }

  start(): void {
    if (this.cluster.isClosed) {
      this.tries.last ??= { message: "the client is closed" };
      return this.#giveUp();
    }
    const node = this.cluster.pick(this.tries);
    const refusal = node.room.take();
    if (refusal && !this.tries.isUnknown) return this.#moveOn(node, refusal);
    if (node.isReached) return this.#sendTo(node);
    this.#wait(Infinity);
    void node.reach(this.tries.grown(SILENCE_MS), false).then((miss) => {
      if (this.isOver || this.tries.isRejected) return;
      if (miss) this.#moveOn(node, miss);
      else this.#sendTo(node);
    });
  }

  #sendTo(node: Node): void {
    this.#open++;
    this.#current = new Attempt(node, this);
    this.#wait(this.tries.isSlow ? Infinity : this.tries.grown(PATIENCE_MS));
    this.send(this.#current);
  }

  answered(value: T): void {
    if (this.isOver) return;
    this.cluster.budget.earn(this.#isPaid);
    this.#end(value);
  }

  missed(attempt: Try<T>, miss: Miss): void {
    if (this.isOver) return;
    this.#open--;
    this.tries.isInDoubt ||= !miss.noEffect;
    if (!this.tries.isRejected && (attempt === this.#current || miss.permanent)) {
      this.#moveOn(attempt.node, miss);
    } else if (this.tries.isRejected && this.#open === 0) {
      this.#giveUp();
    }
  }

  #moveOn(node: Node, miss: Miss): void {
    const waitMs = this.tries.failed(node, miss);
    [this.#current, this.#isPaid] = [undefined, waitMs > 0];
    // A rejection ends the sending, or a newer copy would always be in doubt. The open ones may yet end.
    if (!this.tries.isRejected) this.#backOff(waitMs);
    else if (this.#open > 0 && this.tries.writes) this.#wait(this.tries.grown(PATIENCE_MS));
    else this.#giveUp();
  }

  /** A backlog that waited out its deadlines would keep the node overloaded long after the surge. */
  #backOff(ms: number): void {
    const roomEnds = this.deadline - this.cluster.timeoutMs * (1 - ROOM_SHARE);
    const mayShed = this.tries.last?.excess && this.#open === 0 && !this.tries.isUnknown;
    if (mayShed && performance.now() + ms > roomEnds) this.#giveUp();
    else this.#wait(ms);
  }

  #wait(ms: number): void {
    clearTimeout(this.#timer);
    const leftMs = this.deadline - performance.now();
    this.#timer =
      ms < leftMs
        ? setTimeout(() => this.#wake(), ms)
        : setTimeout(() => this.#giveUp(), Math.max(Math.ceil(leftMs), 0));
  }

  #wake(): void {
    if (this.tries.isRejected) this.#giveUp();
    else if (this.#current) this.#moveOn(this.#current.node, late(this.#current.node.address));
    else if (this.#isPaid && !this.cluster.isClosed && !this.cluster.budget.spend())
      this.#backOff(this.tries.backoffMs());
    else this.start();
  }

  #giveUp(): void {
    this.tries.isInDoubt ||= this.#open > 0;
    this.#end(this.tries.error());
  }

  #end(result: T | MeridianError): void {
    this.isOver = true;
    clearTimeout(this.#timer);
    this.settle(result);
  }
}

class Attempt<T> implements Try<T> {
  constructor(
    readonly node: Node,
    readonly request: Request<T>,
  ) {}

  answer(value: T): void {
    this.node.room.answered();
    this.request.answered(value);
  }

  miss(miss: Miss): void {
    this.node.room.missed(miss);
    this.request.missed(this, miss);
  }
}
