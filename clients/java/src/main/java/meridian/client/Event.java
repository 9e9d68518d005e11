package meridian.client;

import java.time.Instant;
import java.util.List;
import meridian.client.Answers.Found;
import meridian.client.Answers.NamedWallet;

/** Something in the feed. */
public sealed interface Event {
  /** Its place in the feed. A decline's may be after the time of its outcome. */
  Instant time();

  /** For {@link FeedQuery#after(String)}. */
  String cursor();

  /** An operation was confirmed or declined. The currency is that of its owner. */
  record Decided(Instant time, String cursor, String currency, Found found) implements Event {}

  /** Wallets of one group that were opened together. The names are of those that have one. */
  record Opening(
      Instant time,
      String cursor,
      String currency,
      List<Long> wallets,
      long balance,
      long overdraftLimit,
      List<NamedWallet> names)
      implements Event {}

  /** A watermark: nothing more comes at or before its time. */
  record Complete(Instant time, String cursor) implements Event {}

  /** Of a kind that this version of the client does not know. */
  record Other(Instant time, String cursor) implements Event {}
}
