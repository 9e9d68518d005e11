package meridian.client;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.v1.Types;

/**
 * A movement of money. However often one owner and id are sent, they have one outcome.
 *
 * @param id chosen and saved before the transfer is sent
 * @param legs on 2 to 1,000 different wallets, summing to zero
 * @param owner one of the legs' wallets
 * @param currency what the wallets of legs that name none must hold, unless it is empty
 * @param reference free text of up to 140 bytes
 * @param labels its keys and metadata
 */
public record Transfer(
    UUID id, List<Leg> legs, long owner, String currency, String reference, Labels labels) {
  public Transfer {
    Objects.requireNonNull(id, "id");
    Objects.requireNonNull(currency, "currency");
    Objects.requireNonNull(reference, "reference");
    Objects.requireNonNull(labels, "labels");
    legs = List.copyOf(legs);
  }

  public Transfer(UUID id, List<Leg> legs, long owner, String currency, String reference) {
    this(id, legs, owner, currency, reference, Labels.NONE);
  }

  /**
   * Makes a UUIDv7. Save it before the transfer is sent. Such ids rise with time, so a node need
   * not search old history to know that one is new.
   */
  public static UUID newId() {
    UUID random = UUID.randomUUID();
    long high =
        (System.currentTimeMillis() << 16) | 0x7000 | (random.getMostSignificantBits() & 0xfff);
    return new UUID(high, random.getLeastSignificantBits());
  }

  /**
   * Its owner is the lowest-numbered debited wallet. Legs with no debit, as in a hold for zero, are
   * invalid until {@link #withOwner} names their payer.
   */
  public static Transfer of(UUID id, List<Leg> legs) {
    var debited = legs.stream().filter(leg -> leg.change() < 0).map(Leg::wallet);
    long owner = debited.min(Long::compareUnsigned).orElseGet(() -> noOwner(legs));
    return new Transfer(id, legs, owner, "", "");
  }

  /** Stands for an owner that is not named. No leg has this wallet, so it can own none of them. */
  static long noOwner(List<Leg> legs) {
    var wallets = legs.stream().map(Leg::wallet).collect(Collectors.toSet());
    long wallet = -1;
    while (wallets.contains(wallet)) {
      wallet--;
    }
    return wallet;
  }

  public Transfer withOwner(long owner) {
    return new Transfer(id, legs, owner, currency, reference, labels);
  }

  public Transfer withCurrency(String currency) {
    return new Transfer(id, legs, owner, currency, reference, labels);
  }

  public Transfer withReference(String reference) {
    return new Transfer(id, legs, owner, currency, reference, labels);
  }

  public Transfer withLabels(Labels labels) {
    return new Transfer(id, legs, owner, currency, reference, labels);
  }

  List<Leg> legsWithCurrency() {
    return legs.stream()
        .map(it -> it.currency().isEmpty() ? new Leg(it.wallet(), it.change(), currency) : it)
        .toList();
  }

  static Transfer decode(Types.Transfer wire) {
    var legs =
        wire.getLegsList().stream().map(it -> new Leg(it.getWallet(), it.getChange())).toList();
    return new Transfer(
        decode(wire.getId()),
        legs,
        wire.getOwner(),
        wire.getCurrency(),
        wire.getReference(),
        Labels.decode(wire.getKeysList(), wire.getMetadataMap()));
  }

  static UUID decode(Types.TransferId id) {
    return new UUID(id.getHigh(), id.getLow());
  }

  static Types.TransferId encode(UUID id) {
    return Types.TransferId.newBuilder()
        .setHigh(id.getMostSignificantBits())
        .setLow(id.getLeastSignificantBits())
        .build();
  }
}
