package meridian.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A write's keys and metadata. Together they have at most 1,024 bytes.
 *
 * @param keys what {@link Client#find} finds it by: at most 16, of up to 128 bytes each
 * @param metadata at most 32 entries
 */
public record Labels(List<String> keys, Map<String, String> metadata) {
  public static final Labels NONE = new Labels(List.of(), Map.of());

  public Labels {
    keys = List.copyOf(keys);
    metadata = Map.copyOf(metadata);
  }

  public static Labels keys(String... keys) {
    return new Labels(List.of(keys), Map.of());
  }

  static Labels decode(List<String> keys, Map<String, String> metadata) {
    return keys.isEmpty() && metadata.isEmpty() ? NONE : new Labels(keys, metadata);
  }

  boolean isEmpty() {
    return keys.isEmpty() && metadata.isEmpty();
  }

  Stream<String> texts() {
    return Stream.of(keys, metadata.keySet(), metadata.values()).flatMap(it -> it.stream());
  }

  boolean fit() {
    return keys.size() <= 16
        && metadata.size() <= 32
        && texts().mapToLong(it -> it.getBytes(UTF_8).length).sum() <= 1_024;
  }
}
