package meridian.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** When and where a request is tried again, and how it ends. */
final class Tries {
  /** How long a live node gets for a short call before another is asked too. */
  static final long PATIENCE = 1_000_000_000;

  private static final int FREE_MOVES = 3;
  private static final long BACKOFF_FIRST = 10_000_000;
  private static final long BACKOFF_MAX = 320_000_000;

  final boolean writes;
  long deadline;
  int failures;

  /** Some try was sent, and its node did not rule it out. */
  boolean isInDoubt;

  private final long roomEnds;
  private final long wallet;
  private final List<Node> tried = new ArrayList<>();
  private Failure last;

  /** How many tries have shown work, and the failures before the last of them. */
  private int working;

  private int workedAfter = -1;

  Tries(long wallet, boolean writes, long timeoutNanos) {
    this.wallet = wallet;
    this.writes = writes;
    deadline = System.nanoTime() + timeoutNanos;
    roomEnds = System.nanoTime() + timeoutNanos / Room.DEADLINE_SHARE;
  }

  Node pick(Cluster cluster) {
    return cluster.pick(wallet, writes, tried);
  }

  /** By a part without rows. Only a few tries do, or one that always broke would never end. */
  boolean earnsTime() {
    working += workedAfter == failures ? 0 : 1;
    workedAfter = failures;
    return working <= FREE_MOVES + 1;
  }

  long left() {
    return deadline - System.nanoTime();
  }

  /** How long to wait for something. It grows, so that a slow cluster can still be used. */
  long grown(long first) {
    return first << Math.min(failures, 4);
  }

  /** Returns the time until the next try. */
  long failed(Node node, Failure failure) {
    failures++;
    last = failure;
    tried.add(node);
    if (failure.shunNanos() > 0) {
      node.blame(failure.shunNanos());
    }
    if (failure.retryAfterNanos() > 0 && !failure.isOverLimit()) {
      // Another node would only pass the work on to the one that has no room.
      tried.clear();
    }
    if (node.isShunned() && failure.retryAfterNanos() == 0 && failures <= FREE_MOVES) {
      return 0;
    }
    return backoff();
  }

  long backoff() {
    long doubled = Math.min(BACKOFF_FIRST << Math.min(failures - 1, 16), BACKOFF_MAX);
    long least = Math.max(doubled, last.retryAfterNanos());
    return least + ThreadLocalRandom.current().nextLong(least);
  }

  /**
   * Whether it ends rather than wait so long for room. A backlog that waited out its deadlines
   * would keep the node overloaded long after the surge.
   */
  boolean isShed(long wait) {
    return last.isExcess() && !isUnknown() && roomEnds - System.nanoTime() < wait;
  }

  /** Whether it would end so. A late answer is better than that, so it is never held back. */
  boolean isUnknown() {
    return writes && isInDoubt;
  }

  boolean isRejected() {
    return last != null && last.permanent() != null;
  }

  /** Even "invalid" does not settle an earlier try, which a paused node may still hold. */
  MeridianException error() {
    String message = last == null ? "no answer came in time" : last.message();
    boolean isHalfApplied =
        isRejected() && last.permanent() instanceof MeridianException.HalfApplied;
    if (isUnknown() && !isHalfApplied) {
      return new MeridianException.Unknown(message);
    }
    return isRejected() ? last.permanent() : new MeridianException.Refused(message);
  }
}
