package meridian.client;

import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import meridian.client.Answers.Snapshot;
import meridian.v1.LedgerGrpc;
import meridian.v1.LedgerOuterClass;
import meridian.v1.LedgerOuterClass.Batch;
import meridian.v1.Operations;
import meridian.v1.Types.DeclineReason;

/** Gathers tries of transfers and of reads, and sends each node its share in one Exchange call. */
final class Batches {
  /** The least time between two batches to a busy node. An idle one is sent to at once. */
  private static final long LINGER = 500_000;

  /** With this many a batch stays well below gRPC's 4 MiB. */
  private static final int WALLETS_PER_BATCH = 8192;

  /** A try of a transfer, an operation or a read. A write's snapshot has only its time. */
  record Item(
      Requests.Request<Snapshot>.Try sent,
      Transfer transfer,
      Operations.Operation operation,
      List<Long> wallets,
      ReadAt at) {}

  /** Reads and transfers go apart, since a token may be denied the one and not the other. */
  private record Destination(Node node, boolean writes) {}

  private final Links links;
  private final Map<Destination, Queue<Item>> queues = new HashMap<>();

  Batches(Links links) {
    this.links = links;
  }

  void add(Item item) {
    var to = new Destination(item.sent.node, item.wallets == null);
    if (!queues.containsKey(to)) {
      queues.put(to, new ArrayDeque<>());
      long usual = to.node.calls.isEmpty() ? 0 : LINGER;
      long linger = to.node.room.isBusy() ? Room.BUSY_LINGER : usual;
      links.after(linger, () -> flush(to.node, queues.remove(to)));
    }
    queues.get(to).add(item);
  }

  private void flush(Node node, Queue<Item> queue) {
    queue.removeIf(item -> !item.sent.isWanted());
    while (!queue.isEmpty()) {
      var batch = Batch.newBuilder();
      var items = new ArrayList<Item>();
      long longest = 0;
      for (int weight = 0; weight < WALLETS_PER_BATCH && !queue.isEmpty(); ) {
        Item item = queue.remove();
        weight += 1 + encode(item, items.size(), batch);
        longest = Math.max(longest, item.sent.leftNanos());
        items.add(item);
      }
      Consumer<Failure> ended =
          why -> {
            var failure = why == null ? Failure.broken(node, "it left a request unanswered") : why;
            for (Item item : items) {
              if (item != null) {
                item.sent.fail(wasNotTaken(item, failure) ? failure : failure.inconclusive());
              }
            }
          };
      var call =
          links.call(
              node,
              LedgerGrpc.getExchangeMethod(),
              batch.build(),
              longest,
              answers -> deliver(node, answers, items),
              ended);
      call.request(Integer.MAX_VALUE);
      links.watch(node, call);
    }
  }

  /**
   * Whether the end of a call proves that of an item which it has not answered.
   *
   * <p>A node ends a call for its token's end only once it has answered all that it took. One of
   * 0.3.0 also ends it, at once, at the first plain transfer of a token that may send none.
   */
  private static boolean wasNotTaken(Item item, Failure end) {
    return end.denial() == Status.Code.UNAUTHENTICATED
        || (end.denial() == Status.Code.PERMISSION_DENIED && item.transfer != null);
  }

  /** Returns how many wallets it names. */
  private int encode(Item item, long tag, Batch.Builder batch) {
    int millisLeft =
        (int) Math.min(Math.max(item.sent.leftNanos() / 1_000_000, 1), Integer.MAX_VALUE);
    long seen = links.seen.get();
    if (item.operation != null) {
      batch
          .addOperationsBuilder()
          .setTag(tag)
          .setOperation(item.operation.toBuilder().setSeen(seen))
          .setMillisLeft(millisLeft);
      // A batch may have only half as many operations as wallets.
      int labels = item.operation.getKeysCount() + item.operation.getMetadataCount();
      int labelWeight = labels == 0 ? 0 : labels + item.operation.getSerializedSize() / 64;
      return 1 + OperationCodec.legsOf(item.operation).size() + labelWeight;
    }
    Transfer transfer = item.transfer;
    if (transfer == null) {
      batch
          .getReadsBuilder()
          .addTags(tag)
          .addWalletCounts(item.wallets.size())
          .addAllWallets(item.wallets)
          .addAtKinds(item.at.wire.getKind())
          .addAtNanos(item.at.wire.getNanos())
          .addMillisLeft(millisLeft)
          .addSeen(seen);
      return item.wallets.size();
    }
    var columns = batch.getTransfersBuilder();
    columns
        .addTags(tag)
        .addIdHigh(transfer.id().getMostSignificantBits())
        .addIdLow(transfer.id().getLeastSignificantBits())
        .addOwners(transfer.owner())
        .addLegCounts(transfer.legs().size())
        .addCurrencies(transfer.currency())
        .addReferences(transfer.reference())
        .addMillisLeft(millisLeft)
        .addSeen(seen);
    transfer.legs().forEach(leg -> columns.addWallets(leg.wallet()).addChanges(leg.change()));
    return transfer.legs().size();
  }

  /** If the answers are malformed this throws, and gRPC cancels the call. */
  private void deliver(Node node, LedgerOuterClass.Answers answers, List<Item> items) {
    var confirmed = answers.getConfirmed();
    for (int i = 0; i < confirmed.getTagsCount(); i++) {
      var snapshot = snapshot(confirmed.getTimestamps(i), List.of());
      take(items, confirmed.getTags(i)).answer(snapshot);
    }
    var declined = answers.getDeclined();
    for (int i = 0; i < declined.getTagsCount(); i++) {
      var reason =
          i < declined.getReasonsCount()
              ? declined.getReasons(i)
              : DeclineReason.DECLINE_REASON_UNSPECIFIED;
      var error =
          new MeridianException.Declined(
              declined.getWallets(i),
              snapshot(declined.getTimestamps(i), List.of()).time(),
              OperationCodec.reason(reason));
      take(items, declined.getTags(i)).answerWithError(error);
    }
    answers
        .getConflictsList()
        .forEach(tag -> take(items, tag).answerWithError(new MeridianException.Conflict()));
    var read = answers.getBalances();
    for (int i = 0, from = 0; i < read.getTagsCount(); from += read.getCounts(i++)) {
      var snapshot =
          snapshot(
              read.getTimestamps(i),
              read.getBalancesList().subList(from, from + read.getCounts(i)));
      take(items, read.getTags(i)).answer(snapshot);
    }
    for (var alike : answers.getFailedList()) {
      var failure = Failure.said(node, alike.getFailure());
      alike.getTagsList().forEach(tag -> take(items, tag).fail(failure));
    }
  }

  private Snapshot snapshot(long timestamp, List<Long> balances) {
    links.observe(timestamp);
    return new Snapshot(ReadAt.instant(timestamp), List.copyOf(balances));
  }

  private static Requests.Request<Snapshot>.Try take(List<Item> items, long tag) {
    return items.set(Math.toIntExact(tag), null).sent;
  }
}
