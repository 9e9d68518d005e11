package meridian.client;

import java.time.Instant;
import meridian.v1.LedgerOuterClass;

/** A stretch of the commit order. It excludes its start and includes its end. */
public final class Period {
  /** Everything confirmed so far. */
  public static final Period ALL = new Period(LedgerOuterClass.Period.getDefaultInstance());

  final LedgerOuterClass.Period wire;

  private Period(LedgerOuterClass.Period wire) {
    this.wire = wire;
  }

  /** Starts after the row that has this cursor. */
  public Period after(String cursor) {
    return new Period(wire.toBuilder().setAfterCursor(cursor).build());
  }

  /** Commits share timestamps, so a row's time is no place to resume from. */
  public Period after(Instant time) {
    return new Period(wire.toBuilder().setAfterTimestamp(ReadAt.nanos(time)).build());
  }

  public Period until(ReadAt end) {
    return new Period(wire.toBuilder().setUntil(end.wire).build());
  }
}
