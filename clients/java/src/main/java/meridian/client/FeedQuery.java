package meridian.client;

import java.time.Instant;
import meridian.v1.Feed.FeedRequest;

/** Chooses some of the feed. */
public final class FeedQuery {
  /** Every event from the beginning, for ever. */
  public static final FeedQuery ALL = new FeedQuery(FeedRequest.newBuilder());

  final FeedRequest wire;

  private FeedQuery(FeedRequest.Builder wire) {
    this.wire = wire.build();
  }

  /** Starts after the event that has this cursor. */
  public FeedQuery after(String cursor) {
    return new FeedQuery(wire.toBuilder().setAfterCursor(cursor));
  }

  /** Events share timestamps, so only a watermark's time is a place to resume from. */
  public FeedQuery after(Instant time) {
    return new FeedQuery(wire.toBuilder().setAfterTimestamp(ReadAt.nanos(time)));
  }

  /** One of {@code count} partitions, counted from zero. They split the shards. */
  public FeedQuery partition(int index, int count) {
    return new FeedQuery(wire.toBuilder().setPartition(index).setPartitions(count));
  }

  /** Ends with the watermark of this time. */
  public FeedQuery until(Instant time) {
    return new FeedQuery(wire.toBuilder().setUntil(ReadAt.nanos(time)));
  }
}
