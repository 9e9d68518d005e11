package meridian.client;

import java.time.Instant;
import meridian.client.LongRead.Part;
import meridian.v1.Feed;
import meridian.v1.LedgerOuterClass.FeedPart;

/** Decodes the feed's messages. */
final class Events {
  private Events() {}

  static Part<Event> of(FeedPart part) {
    var rows = part.getEventsList().stream().map(Events::decode).toList();
    return new Part<>(
        part.getTimestamp(), rows, part.hasEnd() ? part.getEnd() : null, part.getStalled());
  }

  private static Event decode(Feed.Event wire) {
    Instant time = ReadAt.instant(wire.getTimestamp());
    var decided = wire.getDecided();
    var opened = wire.getOpened();
    return switch (wire.getKindCase()) {
      case DECIDED ->
          new Event.Decided(
              time,
              wire.getCursor(),
              wire.getCurrency(),
              Client.decided(decided.getTransfer(), decided.getOperation(), decided.getOutcome()));
      case OPENED ->
          new Event.Opening(
              time,
              wire.getCursor(),
              wire.getCurrency(),
              opened.getWalletsList(),
              opened.getOpeningBalance(),
              opened.getOverdraftLimit(),
              Answers.NamedWallet.decode(opened.getNamesList()));
      case COMPLETE -> new Event.Complete(time, wire.getCursor());
      case KIND_NOT_SET -> new Event.Other(time, wire.getCursor());
    };
  }
}
