package meridian.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Sees each request to its end. A try that is slow is not cancelled when the next is sent, so its
 * answer still counts. A write fails with anything but Unknown only if no try can still take
 * effect.
 */
final class Requests {
  private static final int RETRIES_MAX = 4096;
  private static final double TRICKLE_NANOS = 5e6;

  private final Links links;
  private final Set<Request<?>> underWay = ConcurrentHashMap.newKeySet();
  private final Completions completions = new Completions();
  private boolean isClosed;

  /**
   * Wasted retries are limited to a tenth of the successes, so that overload cannot feed on itself.
   */
  private double budget = RETRIES_MAX;

  private long trickledAt = System.nanoTime();

  Requests(Links links) {
    this.links = links;
  }

  /** A healthy node may take seconds over one that is slow, so it is waited for. */
  synchronized <T> CompletableFuture<T> start(
      long wallet, boolean writes, boolean isSlow, Consumer<Request<T>.Try> sender) {
    if (isClosed) {
      return CompletableFuture.failedFuture(Links.closed());
    }
    var request = new Request<T>(new Tries(wallet, writes, links.timeoutNanos), isSlow, sender);
    underWay.add(request);
    links.thread.execute(request::tryAgain);
    return request.result;
  }

  synchronized void close() {
    isClosed = true;
    links.thread.execute(
        () -> {
          underWay.forEach(Request::giveUp);
          links.close();
        });
  }

  private boolean spendRetry() {
    long now = System.nanoTime();
    budget = Math.min(budget + (double) (now - trickledAt) / TRICKLE_NANOS, RETRIES_MAX);
    trickledAt = now;
    boolean isAffordable = budget >= 1;
    budget -= isAffordable ? 1 : 0;
    return isAffordable;
  }

  final class Request<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Tries tries;
    private final boolean isSlow;
    private final Consumer<Try> sender;
    private Future<?> timer;
    private int openTries;
    private boolean isPaid;
    private boolean hasEnded;

    /** The try whose failure leads to the next. */
    private Try current;

    private Request(Tries tries, boolean isSlow, Consumer<Try> sender) {
      this.tries = tries;
      this.isSlow = isSlow;
      this.sender = sender;
    }

    /** Its sender ends it with exactly one of the three methods. */
    final class Try {
      final Node node = tries.pick(links.cluster);

      boolean isWanted() {
        return !hasEnded;
      }

      long leftNanos() {
        return tries.left();
      }

      void answer(T value) {
        budget = Math.min(budget + (isPaid ? 1.1 : 0.1), RETRIES_MAX);
        node.room.answered();
        end(() -> result.complete(value));
      }

      void answerWithError(MeridianException error) {
        node.room.answered();
        end(() -> result.completeExceptionally(error));
      }

      void fail(Failure failure) {
        openTries--;
        node.room.failed(failure);
        tries.isInDoubt |= !failure.noEffect();
        if (tries.isRejected() && openTries == 0) {
          giveUp();
        } else if (!tries.isRejected() && (current == this || failure.permanent() != null)) {
          moveOn(node, failure);
        }
      }
    }

    private void tryAgain() {
      if (isPaid && !spendRetry()) {
        backOff(tries.backoff());
        return;
      }
      Try next = new Try();
      current = next;
      Failure noRoom = next.node.room.take();
      if (noRoom != null && !tries.isUnknown()) {
        moveOn(next.node, noRoom);
        return;
      }
      if (links.isReady(next.node)) {
        send(next);
        return;
      }
      // The greeting goes on, so a node that is merely far away serves a later try.
      after(
          tries.grown(Links.SILENCE),
          () -> moveOn(next.node, Failure.late(next.node, Failure.SHUN_SILENT)));
      links.reach(
          next.node,
          failure -> {
            if (current == next && failure == null) {
              send(next);
            } else if (current == next) {
              moveOn(next.node, failure);
            }
          });
    }

    private void send(Try next) {
      openTries++;
      after(
          isSlow ? Long.MAX_VALUE : tries.grown(Tries.PATIENCE),
          () -> moveOn(next.node, Failure.late(next.node, 0)));
      sender.accept(next);
    }

    private void moveOn(Node node, Failure failure) {
      if (hasEnded) {
        return;
      }
      long wait = tries.failed(node, failure);
      current = null;
      isPaid = wait > 0;
      if (!tries.isRejected()) {
        backOff(wait);
      } else if (openTries > 0 && tries.writes) {
        // A rejection ends the sending, or a newer copy would always be in doubt. Open ones may yet
        // end.
        after(tries.grown(Tries.PATIENCE), this::giveUp);
      } else {
        giveUp();
      }
    }

    private void backOff(long nanos) {
      if (openTries == 0 && tries.isShed(nanos)) {
        giveUp();
      } else {
        after(nanos, this::tryAgain);
      }
    }

    /** Sets the one timer. If the deadline comes first, the request ends then. */
    private void after(long nanos, Runnable step) {
      stopTimer();
      long left = tries.left();
      timer = nanos < left ? links.timer(nanos, step) : links.timer(left, this::giveUp);
    }

    private void stopTimer() {
      if (timer != null) {
        timer.cancel(false);
      }
    }

    private void giveUp() {
      tries.isInDoubt |= openTries > 0;
      MeridianException error = tries.error();
      end(() -> result.completeExceptionally(error));
    }

    private void end(Runnable completion) {
      if (!hasEnded) {
        hasEnded = true;
        current = null;
        stopTimer();
        underWay.remove(this);
        // The caller's stages must not run on the client's thread, where they could block it.
        completions.add(completion);
      }
    }
  }
}
