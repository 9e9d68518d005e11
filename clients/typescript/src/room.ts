import type { Miss } from "./miss.js";

/**
 * The least time for which a node counts as overloaded after it last said so. It is stretched up to three
 * times at random, or all clients would come back together.
 */
const CALM_MS = 500;
/** Above one, so that the client finds out when the node has more room. */
const TRIES_PER_ANSWER = 1.25;
const CREDIT_MAX = 4096;

/**
 * Spares an overloaded node, whose time even a refusal takes. One that has too many calls is sent fewer and
 * larger batches. One that has too many requests is sent little more than it answers.
 */
export class Room {
  #busyUntil = 0;
  #fullUntil = 0;
  #refusal: Miss | undefined;
  #credit = 0;

  get isBusy(): boolean {
    return this.#busyUntil > 0 && performance.now() < this.#busyUntil;
  }

  get isFull(): boolean {
    return this.#fullUntil > 0 && performance.now() < this.#fullUntil;
  }

  /** Gives the node's last refusal if a try must not be sent. */
  take(): Miss | undefined {
    if (!this.isFull) return undefined;
    if (this.#credit < 1) return this.#refusal;
    this.#credit--;
    return undefined;
  }

  answered(): void {
    if (this.isFull) this.#credit = Math.min(this.#credit + TRIES_PER_ANSWER, CREDIT_MAX);
  }

  missed(miss: Miss): void {
    if (!miss.excess) return;
    const until = performance.now() + CALM_MS * (1 + 2 * Math.random());
    if (miss.excess === "busy") {
      this.#busyUntil = until;
    } else {
      [this.#credit, this.#refusal, this.#fullUntil] = [this.isFull ? this.#credit : 0, miss, until];
    }
  }
}
