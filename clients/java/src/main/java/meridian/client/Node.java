package meridian.client;

import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ClientStreamTracer.StreamInfo;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What is known of one node. Only the client's own thread touches it, but for one field. */
final class Node {
  /** A younger connection is kept, since the failure may be of the one before it. */
  private static final long SEED_STAY = 500_000_000;

  /** The next channel goes there. */
  String address;

  /** Negative for a seed that is no member's address. */
  int region = -1;

  ManagedChannel channel;

  /** It has answered on this channel, and has not fallen silent since. */
  boolean isAnswering;

  /** Those who wait for the first call on a new channel. */
  final List<Consumer<Failure>> greeters = new ArrayList<>();

  /** Those that another node could take over. */
  final Set<ClientCall<?, ?>> calls = new HashSet<>();

  final Room room = new Room();
  boolean isWatched;

  /** The transport's threads set this too. */
  volatile long heardAt = System.nanoTime();

  long connectedAt;
  long roundTripNanos;
  private long shunnedUntil = System.nanoTime();

  /**
   * Takes any byte of an answer for a sign of life. On a slow link one message may take seconds,
   * and the answer to a probe waits behind it.
   */
  final ClientStreamTracer.Factory noting =
      new ClientStreamTracer.Factory() {
        @Override
        public ClientStreamTracer newClientStreamTracer(StreamInfo info, Metadata headers) {
          return new ClientStreamTracer() {
            @Override
            public void inboundWireSize(long bytes) {
              heardAt = System.nanoTime();
            }
          };
        }
      };

  Node(String address) {
    this.address = address;
  }

  void shun(long nanos) {
    shunnedUntil = System.nanoTime() + nanos;
  }

  /** A seed may be a balancer, which would give a new connection to another node. */
  void blame(long nanos) {
    shun(nanos);
    isAnswering &= region >= 0 || System.nanoTime() - connectedAt < SEED_STAY;
  }

  boolean isShunned() {
    return shunnedUntil - System.nanoTime() > 0;
  }
}
