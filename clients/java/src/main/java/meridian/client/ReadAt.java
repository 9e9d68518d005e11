package meridian.client;

import java.time.Duration;
import java.time.Instant;
import meridian.v1.Types;
import meridian.v1.Types.ReadAt.Kind;

/** Which snapshot a read sees. */
public final class ReadAt {
  /** Has every transfer that was confirmed before the read began. */
  public static final ReadAt STRONG = new ReadAt(Kind.KIND_STRONG, 0);

  /** The newest that no undecided transfer holds up. */
  public static final ReadAt UNBLOCKED = new ReadAt(Kind.KIND_UNBLOCKED, 0);

  /**
   * As fresh as {@link #STRONG} if the clocks that order transfers are right. It saves a round trip
   * between regions.
   */
  public static final ReadAt LEASED = new ReadAt(Kind.KIND_LEASED, 0);

  final Types.ReadAt wire;

  private ReadAt(Kind kind, long nanos) {
    wire = Types.ReadAt.newBuilder().setKind(kind).setNanos(nanos).build();
  }

  /** Has exactly the transfers at or before that time. */
  public static ReadAt time(Instant time) {
    return new ReadAt(Kind.KIND_TIMESTAMP, nanos(time));
  }

  /** One that a nearby replica can serve: recent, or in an outage up to this old. */
  public static ReadAt stale(Duration age) {
    return new ReadAt(Kind.KIND_STALE, Math.max(age.toNanos(), 0));
  }

  static long nanos(Instant time) {
    return Duration.between(Instant.EPOCH, time).toNanos();
  }

  static Instant instant(long nanos) {
    return Instant.EPOCH.plusNanos(nanos);
  }
}
