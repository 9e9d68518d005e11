package meridian.client;

import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What is known of one node. Only the client's own thread touches it. */
final class Node {
  final String address;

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
  long heardAt = System.nanoTime();
  long roundTripNanos;
  private long shunnedUntil = System.nanoTime();

  Node(String address) {
    this.address = address;
  }

  void shun(long nanos) {
    shunnedUntil = System.nanoTime() + nanos;
  }

  boolean isShunned() {
    return shunnedUntil - System.nanoTime() > 0;
  }
}
