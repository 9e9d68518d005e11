package meridian.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Completes the callers' futures, which runs their stages. Those may block for any time, so no
 * fixed number of threads is enough. While a completion waits, one more thread is always on its
 * way. But only one is, so a burst of answers does not start a thread for each.
 */
final class Completions {
  private final Executor threads = Executors.newCachedThreadPool(Links::daemon);
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private boolean isThreadComing;

  synchronized void add(Runnable completion) {
    waiting.add(completion);
    callThread();
  }

  private synchronized void callThread() {
    if (!isThreadComing && !waiting.isEmpty()) {
      threads.execute(this::work);
      isThreadComing = true;
    }
  }

  private void work() {
    synchronized (this) {
      isThreadComing = false;
    }
    for (Runnable next = take(); next != null; next = take()) {
      next.run();
    }
  }

  private synchronized Runnable take() {
    Runnable next = waiting.poll();
    callThread();
    return next;
  }
}
