package meridian.client;

import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.v1.LedgerOuterClass.End;

/**
 * Follows a long answer to its end marker, over as many tries as it takes. The first part pins the
 * timestamp, and a new try goes on after the last row. Rows are handled on the caller's thread.
 */
final class LongRead<Q, W, R> {
  /** One message, decoded. Only the last has an end, whose count is the sum of `counted`. */
  record Part<R>(long timestamp, List<R> rows, End end, boolean isStalled, int counted) {
    Part(long timestamp, List<R> rows, End end, boolean isStalled) {
      this(timestamp, rows, end, isStalled, rows.size());
    }

    Part<R> counting(int more) {
      return new Part<>(timestamp, rows, end, isStalled, counted + more);
    }
  }

  /** A message and what follows it, or else why there will be no more. */
  private record Event<W>(W message, Failure failure, CompletableFuture<Event<W>> next) {}

  private final Links links;
  private final MethodDescriptor<Q, W> method;
  private final Function<Period, Q> request;
  private final Function<W, Part<R>> decode;

  /** Null if the rows have no order, so that the answer cannot be resumed after the first. */
  private final Function<R, String> cursor;

  private Period period;
  private Tries tries;
  private W last;
  private boolean mayMove = true;

  LongRead(
      Links links,
      MethodDescriptor<Q, W> method,
      Function<Period, Q> request,
      Function<W, Part<R>> decode,
      Function<R, String> cursor) {
    this.links = links;
    this.method = method;
    this.request = request;
    this.decode = decode;
    this.cursor = cursor;
  }

  /** Returns the last message. */
  W run(Period asked, Consumer<R> each) throws InterruptedException {
    period = asked;
    tries = newTries();
    while (true) {
      Node node = onThread(() -> tries.pick(links.cluster));
      Failure failure = tryOn(node, each);
      if (failure == null) {
        return last;
      }
      long wait = onThread(() -> tries.failed(node, failure));
      if (!mayMove || tries.isRejected() || wait >= tries.left()) {
        throw tries.error();
      }
      links.await(new CompletableFuture<Void>(), wait, null);
    }
  }

  private Tries newTries() {
    return new Tries(ThreadLocalRandom.current().nextLong(), false, links.timeoutNanos);
  }

  private <T> T onThread(Supplier<T> work) throws InterruptedException {
    var done = CompletableFuture.supplyAsync(work, links.thread);
    T result = links.await(done, links.timeoutNanos, null);
    if (result == null) {
      throw new MeridianException.Refused("the client's own thread did not run in time");
    }
    return result;
  }

  private Failure tryOn(Node node, Consumer<R> each) throws InterruptedException {
    var reached = new CompletableFuture<Failure>();
    links.thread.execute(() -> links.reach(node, reached::complete));
    long limit = Math.min(tries.grown(Links.SILENCE), tries.left());
    Failure unreached = links.await(reached, limit, Failure.late(node, Failure.SHUN_SILENT));
    if (unreached != null) {
      return unreached;
    }
    var next = new CompletableFuture<Event<W>>();
    var coming = new AtomicReference<>(next);
    Consumer<W> came =
        message -> {
          var later = new CompletableFuture<Event<W>>();
          coming.getAndSet(later).complete(new Event<>(message, null, later));
        };
    Consumer<Failure> ended =
        why -> {
          var failure = why == null ? Failure.broken(node, "the answer has no end") : why;
          coming.get().complete(new Event<>(null, failure, null));
        };
    ClientCall<Q, W> call =
        onThread(
            () -> {
              var made =
                  links.call(node, method, request.apply(period), Long.MAX_VALUE, came, ended);
              links.watch(node, made);
              return made;
            });
    try {
      call.request(1);
      for (long parts = 0, received = 0; ; parts++) {
        call.request(1);
        Event<W> event = links.await(next, tries.left(), null);
        if (event == null) {
          return Failure.late(node, 0);
        } else if (event.failure != null) {
          // The token was good when the answer began. The next try shows the one that is in use
          // now.
          boolean hasTokenEnded = parts > 0 && mayMove && event.failure.denial() != null;
          return hasTokenEnded ? event.failure.inconclusive() : event.failure;
        }
        next = event.next;
        last = event.message;
        Part<R> part = decode.apply(last);
        links.observe(part.timestamp);
        period = period.until(ReadAt.time(ReadAt.instant(part.timestamp)));
        received += part.counted;
        if (part.end != null && part.end.getRows() != received) {
          mayMove = false;
          return Failure.broken(
              node, "it sent " + received + " of " + part.end.getRows() + " rows");
        }
        part.rows.forEach(each);
        if (part.end != null) {
          return null;
        }
        if (part.rows.isEmpty()) {
          if (!part.isStalled && tries.earnsTime()) {
            tries.deadline = newTries().deadline;
          }
        } else if (cursor == null) {
          tries = newTries();
          mayMove = false;
          links.thread.execute(() -> node.calls.remove(call));
        } else {
          tries = newTries();
          period = period.after(cursor.apply(part.rows.get(part.rows.size() - 1)));
        }
      }
    } finally {
      links.thread.execute(() -> call.cancel("the reader has finished", null));
    }
  }
}
