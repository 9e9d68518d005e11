package meridian.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.v1.LedgerOuterClass.End;

/**
 * Follows a long answer to its end marker, over as many tries as it takes. The first part pins the
 * timestamp, and a new try goes on after the last row. Rows are handled on the caller's thread.
 */
final class LongRead<Q, W, R> {
  /** One message, decoded. Only the last has an end. */
  record Part<R>(long timestamp, List<R> rows, End end) {}

  /** A message, or else why there will be no more. */
  private record Event<W>(W message, Failure failure) {}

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
      NANOSECONDS.sleep(wait);
    }
  }

  private Tries newTries() {
    return new Tries(ThreadLocalRandom.current().nextLong(), false, links.timeoutNanos);
  }

  private <T> T onThread(Callable<T> work) throws InterruptedException {
    try {
      return links.thread.submit(work).get(links.timeoutNanos, NANOSECONDS);
    } catch (ExecutionException | TimeoutException failed) {
      throw new MeridianException.Refused("the client is closed, or has failed: " + failed);
    }
  }

  private Failure tryOn(Node node, Consumer<R> each) throws InterruptedException {
    var reached = new CompletableFuture<Failure>();
    links.thread.execute(() -> links.reach(node, reached::complete));
    long limit = Math.min(tries.grown(Links.SILENCE), tries.left());
    Failure unreached =
        reached
            .completeOnTimeout(Failure.late(node, Failure.SHUN_SILENT), limit, NANOSECONDS)
            .join();
    if (unreached != null) {
      return unreached;
    }
    BlockingQueue<Event<W>> events = new LinkedBlockingQueue<>();
    Consumer<Failure> ended =
        why ->
            events.add(
                new Event<>(
                    null, why == null ? Failure.broken(node, "the answer has no end") : why));
    ClientCall<Q, W> call =
        onThread(
            () -> {
              var made =
                  links.call(
                      node,
                      method,
                      request.apply(period),
                      Long.MAX_VALUE,
                      it -> events.add(new Event<>(it, null)),
                      ended);
              links.watch(node, made);
              return made;
            });
    try {
      call.request(1);
      for (long received = 0; ; ) {
        call.request(1);
        Event<W> event = events.poll(tries.left(), NANOSECONDS);
        if (event == null || event.failure != null) {
          return event == null ? Failure.late(node, 0) : event.failure;
        }
        last = event.message;
        Part<R> part = decode.apply(last);
        links.observe(part.timestamp);
        period = period.until(ReadAt.time(ReadAt.instant(part.timestamp)));
        received += part.rows.size();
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
          // A part without rows earns time only on the first few tries.
          tries.deadline =
              tries.failures <= Tries.FREE_MOVES ? newTries().deadline : tries.deadline;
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
