package meridian.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.X509ExtendedTrustManager;
import meridian.v1.LedgerGrpc;
import meridian.v1.LedgerOuterClass.RoutesReply;
import meridian.v1.LedgerOuterClass.RoutesRequest;

/**
 * The client's own thread, and its connections. A callback that takes a failure gets null for none.
 *
 * <p>A paused or cut-off node just goes quiet, and so does a healthy one whose shards are electing.
 * So one that owes answers and says nothing is asked for its routes, which it answers from memory.
 */
final class Links {
  static final long SILENCE = 300_000_000;
  private static final long PROBE_GAP = 100_000_000;
  private static final long ROUTES_GAP = 500_000_000;

  /** An idle client must hear of a new node before the last one that it knows is stopped. */
  private static final long POLL_GAP = 5_000_000_000L;

  private static final long CONNECTING_MAX = 10_000_000_000L;
  private static final long ROUND_TRIP_MAX = 200_000_000;
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  final Cluster cluster;
  final long timeoutNanos;

  /** The highest timestamp in any answer. */
  final AtomicLong seen = new AtomicLong();

  final ScheduledThreadPoolExecutor thread;

  /** Null for a cluster without keys. */
  private final X509ExtendedTrustManager authorities;

  private final Supplier<String> token;
  private final Set<ManagedChannel> channels = new HashSet<>();
  private int firstPolled = ThreadLocalRandom.current().nextInt();
  private final Map<Thread, Future<?>> awaited = new ConcurrentHashMap<>();
  private volatile boolean isClosed;
  private long routesAskedAt = System.nanoTime();

  Links(Options options) throws IOException {
    cluster = new Cluster(options);
    timeoutNanos = options.timeout.toNanos();
    token = options.token;
    authorities =
        options.ca == null ? null : NodeTrust.authorities(clean(Files.readString(options.ca)));
    thread =
        new ScheduledThreadPoolExecutor(1, Links::daemon, new ThreadPoolExecutor.DiscardPolicy());
    thread.setRemoveOnCancelPolicy(true);
    after(POLL_GAP, () -> poll(cluster.reachable(firstPolled).iterator()));
  }

  static Thread daemon(Runnable work) {
    var thread = new Thread(work, "meridian");
    thread.setDaemon(true);
    return thread;
  }

  private static String clean(String text) {
    return text.replace("\ufeff", "").strip();
  }

  static MeridianException closed() {
    return new MeridianException.Refused("the client is closed");
  }

  /** How a caller's thread waits for the client's, which completes nothing once it is closed. */
  <T> T await(CompletableFuture<T> result, long limitNanos, T ifLate) throws InterruptedException {
    awaited.put(Thread.currentThread(), result);
    try {
      if (isClosed) {
        throw closed();
      }
      return result.get(limitNanos, NANOSECONDS);
    } catch (TimeoutException late) {
      return ifLate;
    } catch (CancellationException cancelled) {
      throw closed();
    } catch (ExecutionException failed) {
      throw new MeridianException.Refused("the client has failed: " + failed.getCause());
    } finally {
      awaited.remove(Thread.currentThread());
    }
  }

  void close() {
    isClosed = true;
    awaited.values().forEach(result -> result.cancel(false));
    channels.forEach(ManagedChannel::shutdownNow);
    thread.shutdownNow();
  }

  void observe(long timestamp) {
    seen.accumulateAndGet(timestamp, Math::max);
  }

  Future<?> timer(long nanos, Runnable work) {
    return thread.schedule(work, nanos, NANOSECONDS);
  }

  void after(long nanos, Runnable work) {
    var unused = timer(nanos, work);
  }

  boolean isReady(Node node) {
    return node.isAnswering && node.channel.getState(false) == ConnectivityState.READY;
  }

  /** Waits until the node is known to answer, so that a dead one leaves no doubt. */
  void reach(Node node, Consumer<Failure> then) {
    if (isReady(node)) {
      then.accept(null);
      return;
    }
    if (!node.greeters.isEmpty()) {
      node.greeters.add(then);
      return;
    }
    // A new channel, since gRPC's own backoff would keep a restarted node out for up to two
    // minutes.
    if (node.channel != null) {
      node.channel.shutdown();
      channels.removeIf(ManagedChannel::isTerminated);
    }
    try {
      node.channel = newChannel(node);
    } catch (URISyntaxException | IllegalArgumentException bad) {
      then.accept(Failure.broken(node, bad.getMessage()).withNoEffect(true));
      return;
    }
    node.greeters.add(then);
    node.isAnswering = false;
    channels.add(node.channel);
    long began = System.nanoTime();
    askRoutes(
        node,
        CONNECTING_MAX,
        failure -> {
          node.isAnswering = failure == null;
          node.connectedAt = System.nanoTime();
          // Connecting takes about three round trips.
          node.roundTripNanos = Math.min((System.nanoTime() - began) / 3, ROUND_TRIP_MAX);
          var greeters = List.copyOf(node.greeters);
          node.greeters.clear();
          greeters.forEach(it -> it.accept(failure == null ? null : failure.withNoEffect(true)));
        });
  }

  private ChannelCredentials transportTo(Node node) {
    if (authorities == null) {
      return InsecureChannelCredentials.create();
    }
    var trust = new NodeTrust(authorities, name -> cluster.isOtherRetired(name, node));
    return TlsChannelCredentials.newBuilder().trustManager(trust).build();
  }

  private ManagedChannel newChannel(Node node) throws URISyntaxException {
    // This quotes the brackets of an IPv6 address.
    var target = new URI("dns", "", "/" + node.address, null);
    return Grpc.newChannelBuilder(target.toString(), transportTo(node))
        .overrideAuthority("api.meridian")
        .executor(thread)
        .proxyDetector(to -> null)
        .disableRetry()
        .build();
  }

  /** Sends one message. The caller asks the call for as many as it is ready to take. */
  <Q, R> ClientCall<Q, R> call(
      Node node,
      MethodDescriptor<Q, R> method,
      Q request,
      long limitNanos,
      Consumer<R> each,
      Consumer<Failure> ended) {
    var options = CallOptions.DEFAULT.withStreamTracerFactory(node.noting);
    var call =
        node.channel.newCall(
            method,
            limitNanos == Long.MAX_VALUE
                ? options
                : options.withDeadlineAfter(limitNanos, NANOSECONDS));
    var headers = new Metadata();
    if (token != null) {
      headers.put(AUTHORIZATION, "Bearer " + currentToken());
    }
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R message) {
            node.heardAt = System.nanoTime();
            each.accept(message);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            node.calls.remove(call);
            ended.accept(status.isOk() ? null : Failure.of(node, status, trailers));
          }
        },
        headers);
    call.sendMessage(request);
    call.halfClose();
    return call;
  }

  /** If the caller's code fails here, the request must still end. The node then denies it. */
  private String currentToken() {
    try {
      return clean(token.get());
    } catch (RuntimeException failed) {
      System.getLogger("meridian").log(System.Logger.Level.WARNING, "cannot get the token", failed);
      return "";
    }
  }

  /** Cancels the call if its node falls silent. */
  void watch(Node node, ClientCall<?, ?> call) {
    node.calls.add(call);
    if (!node.isWatched) {
      node.isWatched = true;
      after(PROBE_GAP, () -> look(node));
    }
  }

  private void look(Node node) {
    long now = System.nanoTime();
    Runnable lookAgain =
        () -> {
          node.isWatched = !node.calls.isEmpty();
          if (node.isWatched) {
            after(PROBE_GAP, () -> look(node));
          }
        };
    boolean isQuiet = !node.calls.isEmpty() && now - node.heardAt > PROBE_GAP;
    // An overloaded node is slow, and probes would only add to its load.
    boolean isOverloaded = node.room.isBusy() || node.room.isFull();
    if (isOverloaded || (!isQuiet && now - routesAskedAt < ROUTES_GAP)) {
      lookAgain.run();
      return;
    }
    askRoutes(
        node,
        SILENCE + 2 * node.roundTripNanos,
        failure -> {
          if (node.heardAt - now < 0) {
            node.isAnswering = false;
            node.shun(Failure.SHUN_SILENT);
            List.copyOf(node.calls).forEach(call -> call.cancel("the node is silent", null));
          }
          lookAgain.run();
        });
  }

  private void askRoutes(Node node, long limitNanos, Consumer<Failure> then) {
    routesAskedAt = System.nanoTime();
    var request = RoutesRequest.newBuilder().setMembersFromEpoch(cluster.nextEpoch()).build();
    Consumer<RoutesReply> learn =
        routes -> {
          cluster.learn(routes);
          if (routes.getSick()) {
            node.shun(Failure.SHUN_SILENT);
          }
        };
    call(node, LedgerGrpc.getRoutesMethod(), request, limitNanos, learn, then).request(2);
  }

  /** Asks one node after another for changes, until one answers. */
  private void poll(Iterator<Node> nodes) {
    Node node = nodes.next();
    Consumer<Failure> then =
        failure -> {
          if (failure != null && nodes.hasNext()) {
            poll(nodes);
          } else {
            // One that is sick may be cut off, and would then never tell of a change.
            firstPolled += node.isShunned() ? 1 : 0;
            after(POLL_GAP, () -> poll(cluster.reachable(firstPolled).iterator()));
          }
        };
    if (isReady(node)) {
      askRoutes(node, Tries.PATIENCE, then);
    } else {
      reach(node, then);
    }
  }
}
