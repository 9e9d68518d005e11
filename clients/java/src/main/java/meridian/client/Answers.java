package meridian.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import meridian.v1.Types;

/** What the calls of a {@link Client} give. */
public final class Answers {
  private Answers() {}

  /** It contains true time. */
  public record Interval(Instant earliest, Instant latest) {}

  /** From when all the wallets exist, and how many were new. After a retry that may be too low. */
  public record Opened(Instant time, long created) {}

  /** Its balances are in the order in which they were asked for. */
  public record Snapshot(Instant time, List<Long> balances) {}

  /** What is known of a transfer. */
  public sealed interface Found {
    /** A copy that is still on its way can commit only after {@code time}. */
    record Nothing(Instant time) implements Found {}

    record Pending() implements Found {}

    record Confirmed(Instant time, Transfer transfer, Optional<Details> details) implements Found {}

    record Declined(
        Instant time, Transfer transfer, long wallet, String reason, Optional<Details> details)
        implements Found {}
  }

  /** The operations that have a key, oldest first. No other can ever commit by {@code time}. */
  public record Matches(Instant time, List<Found> operations) {}

  /** Neither its name nor its class ever changes, so it may be cached. */
  public record NamedWallet(long wallet, String name, String walletClass) {
    static List<NamedWallet> decode(List<Types.NamedWallet> wire) {
      return wire.stream()
          .map(it -> new NamedWallet(it.getWallet(), it.getName(), it.getClass_()))
          .toList();
    }
  }

  /** A row of the journal. */
  public record Commit(Instant time, Transfer transfer, String cursor, Optional<Details> details) {}

  /**
   * Of anything but a plain transfer. The transfer beside them has the legs that it posts.
   *
   * @param held by how much it changes what wallets have held
   */
  public record Details(Operation request, Map<Long, String> currencies, Map<Long, Long> held) {}

  /** It can spend what is posted, less what is held, plus its overdraft limit. */
  public record Wallet(
      String currency,
      long posted,
      long held,
      long overdraftLimit,
      Operation.Status status,
      Optional<Long> maxBalance,
      Optional<Operation.DebitLimit> debitLimit) {}

  /** In the order in which they were asked for. */
  public record Wallets(Instant time, List<Wallet> wallets) {}

  /** It leaves out the undecided transfers. The most that they can take and add is unsigned. */
  public record SettledBalance(long balance, long debitsInDoubt, long creditsInDoubt) {}

  /** In the order in which they were asked for. */
  public record SettledBalances(Instant time, List<SettledBalance> balances) {}

  /** What one hold still reserves of one wallet. */
  public record OpenHold(Operation.Identity hold, long amount, Instant expiry) {}

  /**
   * What an operation was, as one of its wallets sees it.
   *
   * @param kind "transfer", "refund", "hold", "capture", "void" or "terms"
   * @param counterparty the wallet with the largest leg on the other side
   * @param original the hold that it settles, or the transfer that it refunds
   */
  public record LineDetails(
      String kind,
      Optional<Long> counterparty,
      long heldChange,
      Optional<Operation.Identity> original) {}

  /**
   * What has become of a hold, transfer or capture.
   *
   * @param holdState of a hold: "open", "captured", "voided", "expired" or "replaced"
   * @param captured what a hold's captures have paid, if it has one currency
   * @param legs a hold's debits, or the legs of anything else
   * @param replacedBy the id of the hold that has replaced it, which has the same owner
   */
  public record Remainder(
      Optional<String> holdState,
      Optional<Long> captured,
      List<LegRemainder> legs,
      Optional<UUID> replacedBy) {}

  /** How much of a leg can still be captured or refunded, and how much has been refunded. */
  public record LegRemainder(long wallet, long left, long refunded) {}

  /** A row of a statement. It has no reference or details unless the call fetches references. */
  public record Posting(
      Instant time,
      long owner,
      UUID id,
      long change,
      long balanceAfter,
      String cursor,
      String reference,
      Optional<LineDetails> details) {}

  public record WalletBalance(long wallet, String currency, long balance) {}

  public record Total(long wallets, BigInteger balance, BigInteger openingBalance) {}

  /** The totals of one snapshot, by currency. */
  public record Audit(Instant time, Map<String, Total> totals) {
    public boolean addsUp() {
      return totals.values().stream().allMatch(it -> it.balance().equals(it.openingBalance()));
    }
  }
}
