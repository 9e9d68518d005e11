package meridian.client;

import static meridian.v1.Types.Refused.Reason.REASON_CLOCK_NOT_JOINED;
import static meridian.v1.Types.Refused.Reason.REASON_CLOCK_TOO_UNCERTAIN;
import static meridian.v1.Types.Refused.Reason.REASON_CLOCK_UNSYNCHRONISED;
import static meridian.v1.Types.Refused.Reason.REASON_NO_WITNESS;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.Set;
import meridian.v1.Types;

/**
 * The end of one try. A status code does not prove that it had no effect, since a broken connection
 * gives the same codes as a refusal. Only the node's own word does, or not having sent it.
 *
 * @param permanent set if trying again cannot help
 * @param shunNanos how long to pass the node over, if it is itself at fault
 * @param retryAfterNanos set if the node has no room
 * @param lack what has no room, if anything
 * @param denial the status of a call that was denied as a whole, or else null
 */
record Failure(
    String message,
    boolean noEffect,
    MeridianException permanent,
    long shunNanos,
    long retryAfterNanos,
    Lack lack,
    Status.Code denial) {
  enum Lack {
    /** Nothing, or something that soon passes. */
    OTHER,
    /** The caller's share of that node alone. */
    LIMIT,
    /** The node has too many calls. */
    BUSY,
    /** The node has too many requests. */
    LASTING
  }

  static final long SHUN = 250_000_000;
  static final long SHUN_SILENT = 2_000_000_000;

  private static final Metadata.Key<Types.Failure> TRAILER =
      Metadata.Key.of(
          "meridian-failure-bin",
          ProtoUtils.metadataMarshaller(Types.Failure.getDefaultInstance()));
  private static final Set<Types.Refused.Reason> BLAME_THE_NODE =
      Set.of(
          REASON_CLOCK_UNSYNCHRONISED,
          REASON_CLOCK_TOO_UNCERTAIN,
          REASON_CLOCK_NOT_JOINED,
          REASON_NO_WITNESS);

  static Failure late(Node node, long shunNanos) {
    return new Failure(
        node.address + ": no answer came in time", false, null, shunNanos, 0, Lack.OTHER, null);
  }

  static Failure broken(Node node, String how) {
    return new Failure(node.address + ": " + how, false, null, SHUN, 0, Lack.OTHER, null);
  }

  /** What the node's own word amounts to. */
  static Failure said(Node node, Types.Failure word) {
    String message = node.address + ": " + word.getMessage();
    if (word.hasInvalid()) {
      String kind = word.getInvalid().getKind().name().replace("KIND_", "");
      var error =
          kind.equals("DEBIT_DENIED") || kind.equals("READ_DENIED") || kind.equals("NOT_PERMITTED")
              ? new MeridianException.Denied(word.getMessage())
              : new MeridianException.Invalid(
                  word.getMessage(),
                  kind,
                  word.getInvalid().getWallet(),
                  word.getInvalid().getTimestamp());
      return new Failure(message, true, error, 0, 0, Lack.OTHER, null);
    }
    if (word.hasHalfApplied()) {
      return new Failure(
          message,
          false,
          new MeridianException.HalfApplied(word.getMessage()),
          0,
          0,
          Lack.OTHER,
          null);
    }
    long shun = BLAME_THE_NODE.contains(word.getRefused().getReason()) ? SHUN : 0;
    long wait = word.getRefused().getRetryAfterNanos();
    Lack lack =
        switch (word.getRefused().getCause()) {
          case "busy" -> Lack.BUSY;
          case "lasting" -> Lack.LASTING;
          default -> word.getRefused().getLimit().isEmpty() ? Lack.OTHER : Lack.LIMIT;
        };
    return new Failure(message, word.hasRefused(), null, shun, wait, lack, null);
  }

  /** What a failed call amounts to. */
  static Failure of(Node node, Status status, Metadata trailers) {
    String how = String.valueOf(status.getDescription());
    return switch (status.getCode()) {
      case UNAUTHENTICATED, PERMISSION_DENIED ->
          new Failure(
              how, true, new MeridianException.Denied(how), 0, 0, Lack.OTHER, status.getCode());
      // The caller has stopped waiting, or the node was found silent and shunned.
      case CANCELLED, DEADLINE_EXCEEDED -> late(node, 0);
      default ->
          trailers.containsKey(TRAILER)
              ? said(node, trailers.get(TRAILER))
              : broken(node, status.getCause() == null ? how : status.getCause().getMessage());
    };
  }

  boolean isOverLimit() {
    return lack == Lack.LIMIT;
  }

  /** Whether the node is sent more than it can do. */
  boolean isExcess() {
    return lack == Lack.BUSY || lack == Lack.LASTING;
  }

  /** The same, if it came before the request left, or says nothing of whether it had an effect. */
  Failure withNoEffect(boolean noEffect) {
    return new Failure(message, noEffect, permanent, shunNanos, retryAfterNanos, lack, denial);
  }

  /** The same, if it only cut a request off, and says nothing of that request. */
  Failure inconclusive() {
    return new Failure(message, false, null, shunNanos, retryAfterNanos, lack, null);
  }
}
