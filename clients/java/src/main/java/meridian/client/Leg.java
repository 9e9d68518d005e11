package meridian.client;

/** One wallet's change in minor units, such as cents. It is negative for a debit. */
public record Leg(long wallet, long change) {}
