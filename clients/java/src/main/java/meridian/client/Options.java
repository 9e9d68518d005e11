package meridian.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** How to reach a cluster. */
public final class Options {
  final List<String> addresses;
  Path ca;
  Supplier<String> token;
  int region = -1;
  Duration timeout = Duration.ofSeconds(10);

  /** Takes HOST:PORT of the API of a few nodes. The client learns of the others, and of changes. */
  public Options(List<String> addresses) {
    if (addresses.isEmpty()
        || !addresses.stream().allMatch(it -> it.matches("[^/\\s]+:\\d{1,5}"))) {
      throw new IllegalArgumentException(
          "give at least one address, each as HOST:PORT: " + addresses);
    }
    this.addresses = List.copyOf(addresses);
  }

  /** The cluster's ca.pem and a token. Only a cluster without keys needs none. */
  public Options credentials(Path ca, String token) {
    Objects.requireNonNull(token, "token");
    return credentials(ca, () -> token);
  }

  /**
   * For a token that is replaced now and then. It is asked for on each call, so it must be quick.
   */
  public Options credentials(Path ca, Supplier<String> token) {
    this.ca = Objects.requireNonNull(ca, "ca");
    this.token = token;
    return this;
  }

  /** Where the caller is. Reads go to nodes of that region. */
  public Options region(int region) {
    this.region = region;
    return this;
  }

  /** For a request over all its tries, and for each part of a long answer. The default is 10 s. */
  public Options timeout(Duration timeout) {
    this.timeout = timeout;
    return this;
  }
}
