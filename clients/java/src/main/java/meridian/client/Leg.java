package meridian.client;

import java.util.Objects;

/**
 * One wallet's change in minor units, such as cents. It is negative for a debit.
 *
 * @param currency what the wallet must hold, unless it is empty. Each currency's legs sum to zero.
 */
public record Leg(long wallet, long change, String currency) {
  public Leg {
    Objects.requireNonNull(currency, "currency");
  }

  public Leg(long wallet, long change) {
    this(wallet, change, "");
  }
}
