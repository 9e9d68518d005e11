package meridian.client;

import static meridian.client.ReadAt.instant;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import meridian.client.Answers.Details;
import meridian.client.Answers.LegRemainder;
import meridian.client.Answers.LineDetails;
import meridian.client.Answers.Remainder;
import meridian.client.Answers.Wallet;
import meridian.client.Operation.DebitLimit;
import meridian.client.Operation.Identity;
import meridian.client.Operation.Kind;
import meridian.client.Operation.Status;
import meridian.v1.LedgerOuterClass.StatementLine;
import meridian.v1.Operations;
import meridian.v1.Operations.WalletLimit;
import meridian.v1.Operations.WalletStatus;
import meridian.v1.Types.DeclineReason;

/** Between operations and the generated messages. */
final class OperationCodec {
  private static final String STATUS_PREFIX = "WALLET_STATUS_";

  private OperationCodec() {}

  static Operations.Operation encode(Operation operation) {
    var wire =
        Operations.Operation.newBuilder()
            .setId(Transfer.encode(operation.id()))
            .setOwner(operation.owner())
            .setReference(operation.reference())
            .addAllKeys(operation.labels().keys())
            .putAllMetadata(operation.labels().metadata());
    operation.validUntil().ifPresent(it -> wire.setValidUntil(ReadAt.nanos(it)));
    Kind kind = operation.kind();
    if (lacksOwner(operation)) {
      wire.clearOwner();
    }
    if (kind instanceof Kind.Replace it) {
      wire.getHoldBuilder().setReplaces(encode(it.hold()));
      kind = it.newHold();
    }
    if (kind instanceof Kind.Post it) {
      wire.getTransferBuilder().addAllLegs(encode(it.legs())).setPrivileged(it.privileged());
      it.refunds().ifPresent(original -> wire.getTransferBuilder().setRefunds(encode(original)));
    } else if (kind instanceof Kind.HoldFor it) {
      wire.getHoldBuilder()
          .addAllLegs(encode(it.legs()))
          .setExpiresAfterNanos(it.length().toNanos());
    } else if (kind instanceof Kind.HoldUntil it) {
      wire.getHoldBuilder().addAllLegs(encode(it.legs())).setExpiresAt(ReadAt.nanos(it.expiry()));
    } else if (kind instanceof Kind.Capture it) {
      wire.getCaptureBuilder()
          .addAllLegs(encode(it.legs()))
          .setHold(encode(it.hold()))
          .setKeepRest(it.keepRest());
    } else if (kind instanceof Kind.CaptureWithTip it) {
      wire.getCaptureBuilder()
          .addAllLegs(encode(it.legs()))
          .setHold(encode(it.hold()))
          .setAllowTip(true);
    } else if (kind instanceof Kind.VoidHold it) {
      wire.getVoidBuilder().setHold(encode(it.hold()));
    } else if (kind instanceof Kind.SetOverdraftLimit it) {
      wire.getAmendmentBuilder().setWallet(operation.owner()).setOverdraftLimit(it.limit());
    } else if (kind instanceof Kind.SetStatus it) {
      var status = WalletStatus.valueOf(STATUS_PREFIX + it.status());
      wire.getAmendmentBuilder().setWallet(operation.owner()).setStatus(status);
    } else if (kind instanceof Kind.SetMaxBalance it) {
      var change = wire.getAmendmentBuilder().setWallet(operation.owner());
      it.cap()
          .ifPresentOrElse(
              change::setMaxBalance,
              () -> change.setRemoveLimit(WalletLimit.WALLET_LIMIT_MAX_BALANCE));
    } else if (kind instanceof Kind.SetDebitLimit it) {
      var change = wire.getAmendmentBuilder().setWallet(operation.owner());
      it.limit()
          .ifPresentOrElse(
              limit ->
                  change
                      .getDebitLimitBuilder()
                      .setAmount(limit.amount())
                      .setWindowNanos(limit.window().toNanos()),
              () -> change.setRemoveLimit(WalletLimit.WALLET_LIMIT_DEBIT_LIMIT));
    }
    return wire.build();
  }

  /** Whether it is a hold with no debit whose caller has named no payer. */
  private static boolean lacksOwner(Operation operation) {
    List<Leg> legs;
    if (operation.kind() instanceof Kind.HoldFor it) {
      legs = it.legs();
    } else if (operation.kind() instanceof Kind.HoldUntil it) {
      legs = it.legs();
    } else {
      return false;
    }
    return legs.stream().noneMatch(leg -> leg.change() < 0)
        && operation.owner() == Transfer.noOwner(legs);
  }

  private static Operations.Identity encode(Identity identity) {
    return Operations.Identity.newBuilder()
        .setOwner(identity.owner())
        .setId(Transfer.encode(identity.id()))
        .build();
  }

  private static List<Operations.Operation.Leg> encode(List<Leg> legs) {
    var wire = Operations.Operation.Leg.newBuilder();
    return legs.stream()
        .map(
            it ->
                wire.setWallet(it.wallet())
                    .setChange(it.change())
                    .setCurrency(it.currency())
                    .build())
        .toList();
  }

  static List<Operations.Operation.Leg> legsOf(Operations.Operation wire) {
    return switch (wire.getKindCase()) {
      case HOLD -> wire.getHold().getLegsList();
      case CAPTURE -> wire.getCapture().getLegsList();
      default -> wire.getTransfer().getLegsList();
    };
  }

  static Identity identity(Operations.Identity wire) {
    return new Identity(wire.getOwner(), Transfer.decode(wire.getId()));
  }

  static Status status(WalletStatus wire) {
    return Status.valueOf(wire.name().replace(STATUS_PREFIX, ""));
  }

  /** Spells it as the commands do. */
  static String reason(DeclineReason wire) {
    var known =
        wire == DeclineReason.DECLINE_REASON_UNSPECIFIED
            ? DeclineReason.DECLINE_REASON_FUNDS
            : wire;
    return spelled(known, "DECLINE_REASON_");
  }

  private static String spelled(Enum<?> wire, String prefix) {
    return wire.name().replace(prefix, "").replace('_', '-').toLowerCase(Locale.ROOT);
  }

  static Remainder remainder(Operations.Remainder wire) {
    return new Remainder(
        Optional.of(spelled(wire.getHoldState(), "HOLD_STATE_"))
            .filter(it -> wire.getHoldStateValue() != 0),
        Optional.of(wire.getCaptured()).filter(it -> wire.hasCaptured()),
        wire.getLegsList().stream()
            .map(it -> new LegRemainder(it.getWallet(), it.getLeft(), it.getRefunded()))
            .toList(),
        Optional.of(Transfer.decode(wire.getReplacedBy())).filter(it -> wire.hasReplacedBy()));
  }

  static Optional<LineDetails> details(StatementLine line) {
    if (!line.hasDetails()) {
      return Optional.empty();
    }
    var wire = line.getDetails();
    return Optional.of(
        new LineDetails(
            spelled(wire.getKind(), "KIND_"),
            Optional.of(wire.getCounterparty()).filter(it -> wire.hasCounterparty()),
            wire.getHeldChange(),
            Optional.of(identity(wire.getOriginal())).filter(it -> wire.hasOriginal())));
  }

  static Optional<Details> details(Operations.RecordedOperation wire) {
    if (!wire.hasRequest()) {
      return Optional.empty();
    }
    var currencies = new HashMap<Long, String>();
    var held = new HashMap<Long, Long>();
    for (var step : wire.getStepsList()) {
      currencies.put(step.getWallet(), step.getCurrency());
      switch (step.getAction()) {
        case ACTION_RESERVE, ACTION_REPLACE -> held.put(step.getWallet(), step.getAmount());
        case ACTION_RELEASE -> held.put(step.getWallet(), -step.getAmount());
        default -> {}
      }
    }
    var sent = wire.getRequest();
    var deadline = Optional.of(instant(sent.getValidUntil())).filter(it -> sent.hasValidUntil());
    var request =
        new Operation(
            Transfer.decode(sent.getId()),
            sent.getOwner(),
            kind(sent),
            deadline,
            sent.getReference(),
            Labels.decode(sent.getKeysList(), sent.getMetadataMap()));
    return Optional.of(new Details(request, Map.copyOf(currencies), Map.copyOf(held)));
  }

  static Wallet wallet(Operations.Wallet wire) {
    return new Wallet(
        wire.getCurrency(),
        wire.getPosted(),
        wire.getHeld(),
        wire.getOverdraftLimit(),
        status(wire.getStatus()),
        wire.hasMaxBalance() ? Optional.of(wire.getMaxBalance()) : Optional.empty(),
        wire.hasDebitLimit() ? Optional.of(limit(wire.getDebitLimit())) : Optional.empty());
  }

  private static DebitLimit limit(Operations.DebitLimit wire) {
    return new DebitLimit(wire.getAmount(), Duration.ofNanos(wire.getWindowNanos()));
  }

  private static Kind kind(Operations.Operation.Amendment wire) {
    return switch (wire.getChangeCase()) {
      case STATUS -> new Kind.SetStatus(status(wire.getStatus()));
      case MAX_BALANCE -> new Kind.SetMaxBalance(Optional.of(wire.getMaxBalance()));
      case DEBIT_LIMIT -> new Kind.SetDebitLimit(Optional.of(limit(wire.getDebitLimit())));
      case REMOVE_LIMIT ->
          wire.getRemoveLimit() == WalletLimit.WALLET_LIMIT_MAX_BALANCE
              ? new Kind.SetMaxBalance(Optional.empty())
              : new Kind.SetDebitLimit(Optional.empty());
      default -> new Kind.SetOverdraftLimit(wire.getOverdraftLimit());
    };
  }

  private static Kind kind(Operations.Operation wire) {
    var legs =
        legsOf(wire).stream()
            .map(it -> new Leg(it.getWallet(), it.getChange(), it.getCurrency()))
            .toList();
    var hold = wire.getHold();
    var transfer = wire.getTransfer();
    return switch (wire.getKindCase()) {
      case HOLD -> {
        Kind placed =
            hold.hasExpiresAt()
                ? new Kind.HoldUntil(legs, instant(hold.getExpiresAt()))
                : new Kind.HoldFor(legs, Duration.ofNanos(hold.getExpiresAfterNanos()));
        yield hold.hasReplaces() ? new Kind.Replace(identity(hold.getReplaces()), placed) : placed;
      }
      case CAPTURE -> {
        var capture = wire.getCapture();
        yield capture.getAllowTip()
            ? new Kind.CaptureWithTip(identity(capture.getHold()), legs)
            : new Kind.Capture(identity(capture.getHold()), legs, capture.getKeepRest());
      }
      case VOID -> new Kind.VoidHold(identity(wire.getVoid().getHold()));
      case AMENDMENT -> kind(wire.getAmendment());
      default -> {
        var refunds =
            Optional.of(identity(transfer.getRefunds())).filter(it -> transfer.hasRefunds());
        yield new Kind.Post(legs, refunds, transfer.getPrivileged());
      }
    };
  }
}
