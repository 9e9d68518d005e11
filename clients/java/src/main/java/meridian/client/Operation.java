package meridian.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * A hold, capture, void, refund or change of terms, or a transfer with a deadline. Operations share
 * their ids with transfers, and likewise have one outcome however often they are sent.
 *
 * @param validUntil it never commits after this, which must be the same on every try
 */
public record Operation(
    UUID id, long owner, Kind kind, Optional<Instant> validUntil, String reference, Labels labels) {
  public Operation {
    Objects.requireNonNull(id, "id");
    Objects.requireNonNull(kind, "kind");
    Objects.requireNonNull(validUntil, "validUntil");
    Objects.requireNonNull(reference, "reference");
    Objects.requireNonNull(labels, "labels");
  }

  public Operation(UUID id, long owner, Kind kind, Optional<Instant> validUntil, String reference) {
    this(id, owner, kind, validUntil, reference, Labels.NONE);
  }

  /** Names a transfer or an operation. */
  public record Identity(long owner, UUID id) {}

  /** What a wallet takes part in. Closing is for good, and needs nothing posted or held. */
  public enum Status {
    OPEN,
    DEBITS_FROZEN,
    CREDITS_FROZEN,
    FROZEN,
    CLOSED
  }

  /** The most that a wallet's held money and its debits in a rolling window may come to. */
  public record DebitLimit(long amount, Duration window) {}

  /** What an operation does. */
  public sealed interface Kind {
    /** A privileged one may pass a limit or a freeze, as a chargeback must. */
    record Post(List<Leg> legs, Optional<Identity> refunds, boolean privileged) implements Kind {}

    record HoldFor(List<Leg> legs, Duration length) implements Kind {}

    record HoldUntil(List<Leg> legs, Instant expiry) implements Kind {}

    record Capture(Identity hold, List<Leg> legs, boolean keepRest) implements Kind {}

    record CaptureWithTip(Identity hold, List<Leg> legs) implements Kind {}

    /** The new hold is a {@link HoldFor} or a {@link HoldUntil}. */
    record Replace(Identity hold, Kind newHold) implements Kind {
      public Replace {
        if (!(newHold instanceof HoldFor || newHold instanceof HoldUntil)) {
          throw new IllegalArgumentException("only a new hold can replace a hold");
        }
      }
    }

    record VoidHold(Identity hold) implements Kind {}

    record SetOverdraftLimit(long limit) implements Kind {}

    record SetStatus(Status status) implements Kind {}

    record SetMaxBalance(Optional<Long> cap) implements Kind {}

    record SetDebitLimit(Optional<DebitLimit> limit) implements Kind {}
  }

  private Operation(UUID id, long owner, Kind kind) {
    this(id, owner, kind, Optional.empty(), "");
  }

  /** The same transfer, so that it can be given a deadline. */
  public static Operation of(Transfer transfer) {
    return post(transfer, Optional.empty(), false);
  }

  /** A transfer that may pass a limit or a freeze. It takes a token that allows this. */
  public static Operation privileged(Transfer transfer) {
    return post(transfer, Optional.empty(), true);
  }

  /** Reverses part of a transfer or capture. All its refunds together never exceed it. */
  public static Operation refund(UUID id, Identity original, List<Leg> legs) {
    return post(Transfer.of(id, legs).withOwner(original.owner()), Optional.of(original), false);
  }

  /** Reserves the transfer's debits. A token that may debit its owner can capture or void it. */
  public static Operation hold(Transfer transfer, Duration length) {
    return like(transfer, new Kind.HoldFor(transfer.legsWithCurrency(), length));
  }

  public static Operation hold(Transfer transfer, Instant expiry) {
    return like(transfer, new Kind.HoldUntil(transfer.legsWithCurrency(), expiry));
  }

  /** Posts all that is left of a hold. */
  public static Operation capture(UUID id, Identity hold) {
    return capture(id, hold, List.of(), false);
  }

  /** The legs may debit only the held wallets. The rest is freed, unless it is kept. */
  public static Operation capture(UUID id, Identity hold, List<Leg> legs, boolean keepRest) {
    return new Operation(id, hold.owner(), new Kind.Capture(hold, List.copyOf(legs), keepRest));
  }

  /** A final capture whose debits may exceed what is left, if the funds allow. */
  public static Operation captureWithTip(UUID id, Identity hold, List<Leg> legs) {
    return new Operation(id, hold.owner(), new Kind.CaptureWithTip(hold, List.copyOf(legs)));
  }

  /** Makes this hold end an open one as it is placed, and gives it that one's owner. */
  public Operation replacing(Identity hold) {
    return new Operation(
        id, hold.owner(), new Kind.Replace(hold, kind), validUntil, reference, labels);
  }

  /** Frees all that is left of a hold. */
  public static Operation voidHold(UUID id, Identity hold) {
    return new Operation(id, hold.owner(), new Kind.VoidHold(hold));
  }

  public static Operation setOverdraftLimit(UUID id, long wallet, long limit) {
    return new Operation(id, wallet, new Kind.SetOverdraftLimit(limit));
  }

  public static Operation setStatus(UUID id, long wallet, Status status) {
    return new Operation(id, wallet, new Kind.SetStatus(status));
  }

  /** Declines the credits that would take the balance above the cap. An empty one removes it. */
  public static Operation setMaxBalance(UUID id, long wallet, Optional<Long> cap) {
    return new Operation(id, wallet, new Kind.SetMaxBalance(cap));
  }

  /** Declines the debits and holds that would pass the limit. An empty one removes it. */
  public static Operation setDebitLimit(UUID id, long wallet, Optional<DebitLimit> limit) {
    return new Operation(id, wallet, new Kind.SetDebitLimit(limit));
  }

  /** A capture, void or refund otherwise has its original's owner. */
  public Operation withOwner(long wallet) {
    return new Operation(id, wallet, kind, validUntil, reference, labels);
  }

  public Operation withValidUntil(Instant deadline) {
    return new Operation(id, owner, kind, Optional.of(deadline), reference, labels);
  }

  public Operation withReference(String reference) {
    return new Operation(id, owner, kind, validUntil, reference, labels);
  }

  public Operation withLabels(Labels labels) {
    return new Operation(id, owner, kind, validUntil, reference, labels);
  }

  public Identity identity() {
    return new Identity(owner, id);
  }

  private static Operation post(Transfer transfer, Optional<Identity> refunds, boolean privileged) {
    return like(transfer, new Kind.Post(transfer.legsWithCurrency(), refunds, privileged));
  }

  private static Operation like(Transfer transfer, Kind kind) {
    return new Operation(transfer.id(), transfer.owner(), kind)
        .withReference(transfer.reference())
        .withLabels(transfer.labels());
  }
}
