package meridian.client;

import java.time.Instant;

/** A request that did not succeed. Only {@link Unknown} may have had an effect. */
public abstract sealed class MeridianException extends RuntimeException {
  private MeridianException(String message) {
    // It is made on the client's own thread, whose stack says nothing.
    super(message, null, true, false);
  }

  /** A transfer's final outcome. To try again, use a new id. */
  public static final class Declined extends MeridianException {
    /** The one that the reason is about, or else the owner. */
    public final long wallet;

    public final Instant time;

    /** As in the guide to payments, such as "funds" or "frozen". */
    public final String reason;

    Declined(long wallet, Instant time, String reason) {
      super("declined on wallet " + Long.toUnsignedString(wallet) + ", for the reason: " + reason);
      this.reason = reason;
      this.wallet = wallet;
      this.time = time;
    }
  }

  /** The request will fail again as it is. */
  public static final class Invalid extends MeridianException {
    /** As in the API guide, such as "UNKNOWN_WALLET". */
    public final String kind;

    /** The one at fault, for the kinds that name one. */
    public final long wallet;

    /** Likewise, or else null. After "HISTORY_LOST", read the feed again from there. */
    public final Instant time;

    Invalid(String message, String kind, long wallet) {
      this(message, kind, wallet, 0);
    }

    Invalid(String message, String kind, long wallet, long timestamp) {
      super(message);
      this.time = timestamp == 0 ? null : ReadAt.instant(timestamp);
      this.kind = kind;
      this.wallet = wallet;
    }
  }

  /** The owner and id already have an outcome, for other content. */
  public static final class Conflict extends MeridianException {
    Conflict() {
      super("this owner and id already have an outcome, for another transfer");
    }
  }

  /** The token is missing, wrong or too weak. */
  public static final class Denied extends MeridianException {
    Denied(String message) {
      super(message);
    }
  }

  /** No try had an effect. The request may succeed later. */
  public static final class Refused extends MeridianException {
    Refused(String message) {
      super(message);
    }
  }

  /** Some try may have taken effect, or may yet. Send the same request again to learn which. */
  public static sealed class Unknown extends MeridianException {
    Unknown(String message) {
      super(message);
    }
  }

  /**
   * Some legs were posted, and the owner's shard has since lost the transfer. This is final, and a
   * new id would post those legs twice. Tell an operator.
   */
  public static final class HalfApplied extends Unknown {
    HalfApplied(String message) {
      super(message);
    }
  }
}
