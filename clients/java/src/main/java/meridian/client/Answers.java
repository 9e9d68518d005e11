package meridian.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;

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
    /** It does not rule out a copy that is still on its way. */
    record Nothing() implements Found {}

    record Pending() implements Found {}

    record Confirmed(Instant time, Transfer transfer) implements Found {}

    record Declined(Instant time, Transfer transfer, long wallet) implements Found {}
  }

  /** A row of the journal. */
  public record Commit(Instant time, Transfer transfer, String cursor) {}

  /** A row of a statement. */
  public record Posting(
      Instant time, long owner, UUID id, long change, long balanceAfter, String cursor) {}

  public record WalletBalance(long wallet, String currency, long balance) {}

  public record Total(long wallets, BigInteger balance, BigInteger openingBalance) {}

  /** The totals of one snapshot, by currency. */
  public record Audit(Instant time, Map<String, Total> totals) {
    public boolean addsUp() {
      return totals.values().stream().allMatch(it -> it.balance().equals(it.openingBalance()));
    }
  }
}
