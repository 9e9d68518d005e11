package meridian.client;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Spares an overloaded node, whose time even a refusal takes. One that has too many calls is sent
 * fewer and larger batches. One that has too many requests is sent little more than it answers.
 */
final class Room {
  /** A request waits for room for one such part of its deadline. */
  static final int DEADLINE_SHARE = 5;

  /** How long tries gather for a node that has too many calls. */
  static final long BUSY_LINGER = 200_000_000;

  /**
   * The least time for which a node counts as overloaded after it last said so. It is stretched up
   * to three times at random, or all clients would come back together.
   */
  private static final long CALM = 500_000_000;

  /** Above one, so that the client finds out when the node has more room. */
  private static final double TRIES_PER_ANSWER = 1.25;

  private static final double CREDIT_MAX = 4096;

  private long busyUntil = System.nanoTime();
  private long fullUntil = System.nanoTime();
  private Failure refusal;
  private double credit;

  boolean isBusy() {
    return busyUntil - System.nanoTime() > 0;
  }

  boolean isFull() {
    return fullUntil - System.nanoTime() > 0;
  }

  /** Returns the node's last refusal if a try must not be sent, and otherwise null. */
  Failure take() {
    if (!isFull()) {
      return null;
    }
    if (credit < 1) {
      return refusal;
    }
    credit--;
    return null;
  }

  void answered() {
    credit = Math.min(credit + TRIES_PER_ANSWER, CREDIT_MAX);
  }

  void failed(Failure failure) {
    long until = System.nanoTime() + ThreadLocalRandom.current().nextLong(CALM, 3 * CALM);
    if (failure.lack() == Failure.Lack.BUSY) {
      busyUntil = until;
    } else if (failure.lack() == Failure.Lack.LASTING) {
      credit = isFull() ? credit : 0;
      refusal = failure;
      fullUntil = until;
    }
  }
}
