package meridian.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.client.ReadAt.instant;

import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.Answers.Audit;
import meridian.client.Answers.Commit;
import meridian.client.Answers.Found;
import meridian.client.Answers.Interval;
import meridian.client.Answers.Matches;
import meridian.client.Answers.NamedWallet;
import meridian.client.Answers.OpenHold;
import meridian.client.Answers.Opened;
import meridian.client.Answers.Posting;
import meridian.client.Answers.SettledBalance;
import meridian.client.Answers.SettledBalances;
import meridian.client.Answers.Snapshot;
import meridian.client.Answers.Total;
import meridian.client.Answers.WalletBalance;
import meridian.client.Answers.Wallets;
import meridian.client.LongRead.Part;
import meridian.v1.Feed.FeedRequest;
import meridian.v1.LedgerGrpc;
import meridian.v1.LedgerOuterClass;
import meridian.v1.LedgerOuterClass.AuditPart;
import meridian.v1.LedgerOuterClass.AuditRequest;
import meridian.v1.LedgerOuterClass.FindRequest;
import meridian.v1.LedgerOuterClass.JournalPart;
import meridian.v1.LedgerOuterClass.JournalRequest;
import meridian.v1.LedgerOuterClass.LookupReply;
import meridian.v1.LedgerOuterClass.LookupRequest;
import meridian.v1.LedgerOuterClass.NowRequest;
import meridian.v1.LedgerOuterClass.OpenWalletsReply;
import meridian.v1.LedgerOuterClass.OpenWalletsRequest;
import meridian.v1.LedgerOuterClass.ResolveRequest;
import meridian.v1.LedgerOuterClass.SettledBalancesRequest;
import meridian.v1.LedgerOuterClass.StatementPart;
import meridian.v1.LedgerOuterClass.StatementRequest;
import meridian.v1.LedgerOuterClass.WalletRange;
import meridian.v1.Operations;
import meridian.v1.Types;

/**
 * A handle to a cluster. Threads that share it share batches too.
 *
 * <p>Every request is retried, on other nodes if need be, until it is answered or its time is up.
 * It fails with a {@link MeridianException}. Cancelling a future does not undo its request.
 * Wallets' numbers are unsigned.
 */
public final class Client implements AutoCloseable {
  private static final int LEGS_MAX = 1_000;
  private static final int REFERENCE_BYTES_MAX = 140;
  private static final int TEXT_BYTES_MAX = 128;
  private static final int NAMES_PER_CALL = 1_000;
  private static final int READ_WALLETS_MAX = 10_000;
  private static final long WALLETS_PER_OPENING = 1 << 17;
  private static final int TRANSFERS_UNDER_WAY = 4_096;

  private final Links links;
  private final Requests requests;
  private final Batches batches;

  /** Reads the CA. It connects to a node when a request needs it. */
  public Client(Options options) throws IOException {
    links = new Links(options);
    requests = new Requests(links);
    batches = new Batches(links);
  }

  /** Transfers that are under way end as unknown. */
  @Override
  public void close() {
    requests.close();
  }

  /** The highest time in any answer so far. Every later request is ordered above it. */
  public Instant seen() {
    return instant(links.seen.get());
  }

  /** Takes over what another client has {@link #seen}. */
  public void observe(Instant time) {
    links.observe(ReadAt.nanos(time));
  }

  private Instant observed(long timestamp) {
    links.observe(timestamp);
    return instant(timestamp);
  }

  /** Its earliest is above every transfer that was confirmed before the call. */
  public CompletableFuture<Interval> now() {
    var request = NowRequest.newBuilder().setSeen(links.seen.get()).build();
    return read(anyWallet(), LedgerGrpc.getNowMethod(), request)
        .thenApply(now -> new Interval(observed(now.getEarliest()), instant(now.getLatest())));
  }

  /**
   * Opens those from first to last, both included. It may be repeated, but is not atomic: whatever
   * the error, some may have been opened.
   */
  public CompletableFuture<Opened> openWallets(
      long first, long last, String currency, long balance, long overdraftLimit) {
    if (Long.compareUnsigned(last, first) < 0) {
      return invalid("MALFORMED", "the range ends before it starts");
    }
    var job =
        OpenWalletsRequest.newBuilder()
            .setCurrency(currency)
            .setOpeningBalance(balance)
            .setOverdraftLimit(overdraftLimit)
            .setJobWallets(last - first == -1 ? -1 : last - first + 1)
            .setSeen(links.seen.get())
            .build();
    return open(job, first, last);
  }

  private CompletableFuture<Opened> open(OpenWalletsRequest job, long first, long last) {
    long end =
        Long.compareUnsigned(last - first, WALLETS_PER_OPENING) < 0
            ? last
            : first + WALLETS_PER_OPENING - 1;
    var request =
        job.toBuilder().addRanges(WalletRange.newBuilder().setFirst(first).setLast(end)).build();
    return openNear(first, request)
        .thenCompose(
            reply -> {
              var opened = new Opened(observed(reply.getTimestamp()), reply.getCreated());
              return end == last
                  ? CompletableFuture.completedFuture(opened)
                  : afterAnOpening(open(job, end + 1, last))
                      .thenApply(rest -> joined(opened, rest));
            });
  }

  private CompletableFuture<OpenWalletsReply> openNear(long wallet, OpenWalletsRequest request) {
    var lookup =
        LookupRequest.newBuilder()
            .setOwner(wallet)
            .setId(Transfer.encode(UUID.randomUUID()))
            .build();
    // An opening may rightly take seconds, as it also would at a node that is cut off. A lookup
    // tells them apart.
    Consumer<Requests.Request<OpenWalletsReply>.Try> send =
        it -> {
          Consumer<LookupReply> open =
              found -> {
                if (it.isWanted()) {
                  unary(
                      it.node,
                      LedgerGrpc.getOpenWalletsMethod(),
                      request,
                      it.leftNanos(),
                      it::answer,
                      it::fail);
                }
              };
          unary(
              it.node,
              LedgerGrpc.getLookupMethod(),
              lookup,
              2 * Tries.PATIENCE,
              open,
              why -> {
                // A token that may open wallets need not read this one, and a denial is an answer.
                if (why.permanent() instanceof MeridianException.Denied && it.isWanted()) {
                  open.accept(LookupReply.getDefaultInstance());
                } else {
                  it.fail(why.withNoEffect(true));
                }
              });
        };
    return requests.start(wallet, true, true, send);
  }

  /** For the rest of a job whose first call has opened wallets. */
  private static <T> CompletableFuture<T> afterAnOpening(CompletableFuture<T> rest) {
    return rest.exceptionally(
        error -> {
          Throwable cause = error instanceof CompletionException ? error.getCause() : error;
          throw new CompletionException(
              cause instanceof MeridianException.Refused
                      || cause instanceof MeridianException.Denied
                  ? new MeridianException.Unknown(
                      "only some of the wallets are open: " + cause.getMessage())
                  : cause);
        });
  }

  private static Opened joined(Opened first, Opened rest) {
    return new Opened(
        first.time().isAfter(rest.time()) ? first.time() : rest.time(),
        first.created() + rest.created());
  }

  /**
   * Gives each name's wallet, in the order asked, and opens those that have none yet. The class may
   * be empty. It too may be repeated, but is not atomic.
   */
  public CompletableFuture<List<Long>> openNamed(
      List<String> names, String walletClass, String currency, long balance, long overdraftLimit) {
    if (names.stream().anyMatch(Client::isTooLong)) {
      return invalid("NAME", "a name has at most " + TEXT_BYTES_MAX + " bytes");
    } else if (names.stream().anyMatch(Client::isBroken) || isBroken(walletClass)) {
      return brokenText("a name or the class");
    }
    var job =
        OpenWalletsRequest.newBuilder()
            .setClass_(walletClass)
            .setCurrency(currency)
            .setOpeningBalance(balance)
            .setOverdraftLimit(overdraftLimit)
            .setJobWallets(names.size())
            .setSeen(links.seen.get())
            .build();
    return inCalls(
        names,
        (some, isFirst) -> {
          var reply = openNear(anyWallet(), job.toBuilder().addAllNames(some).build());
          return (isFirst ? reply : afterAnOpening(reply))
              .thenApply(
                  it -> {
                    links.observe(it.getTimestamp());
                    return it.getWalletsList();
                  });
        });
  }

  /** The wallets of those names that have one. */
  public CompletableFuture<List<NamedWallet>> resolve(List<String> names) {
    if (names.stream().anyMatch(Client::isTooLong)) {
      return invalid("NAME", "a name has at most " + TEXT_BYTES_MAX + " bytes");
    } else if (names.stream().anyMatch(Client::isBroken)) {
      return brokenText("a name");
    }
    return inCalls(names, (some, isFirst) -> named(ResolveRequest.newBuilder().addAllNames(some)));
  }

  /** The names of those wallets that have one. */
  public CompletableFuture<List<NamedWallet>> namesOf(List<Long> wallets) {
    return inCalls(
        wallets, (some, isFirst) -> named(ResolveRequest.newBuilder().addAllWallets(some)));
  }

  private CompletableFuture<List<NamedWallet>> named(ResolveRequest.Builder request) {
    return read(
            anyWallet(), LedgerGrpc.getResolveMethod(), request.setSeen(links.seen.get()).build())
        .thenApply(it -> NamedWallet.decode(it.getWalletsList()));
  }

  /** Makes one call after another, and tells each whether it is the first. */
  private static <A, R> CompletableFuture<List<R>> inCalls(
      List<A> asked, BiFunction<List<A>, Boolean, CompletableFuture<List<R>>> call) {
    var all = new ArrayList<R>();
    var done = CompletableFuture.completedFuture(false);
    for (int start = 0; start < asked.size(); start += NAMES_PER_CALL) {
      var some = List.copyOf(asked.subList(start, Math.min(start + NAMES_PER_CALL, asked.size())));
      boolean isFirst = start == 0;
      done = done.thenCompose(it -> call.apply(some, isFirst)).thenApply(all::addAll);
    }
    return done.thenApply(it -> all);
  }

  /** Every operation that has this key, confirmed or declined, in one snapshot. */
  public CompletableFuture<Matches> find(String key, ReadAt at) {
    if (isTooLong(key)) {
      return invalid("LABELS", "a key has at most " + TEXT_BYTES_MAX + " bytes");
    } else if (isBroken(key)) {
      return brokenText("the key");
    }
    var first = FindRequest.newBuilder().setKey(key).setAt(at.wire).setSeen(links.seen.get());
    return findRest(first, new ArrayList<>());
  }

  private CompletableFuture<Matches> findRest(FindRequest.Builder request, List<Found> all) {
    return read(anyWallet(), LedgerGrpc.getFindMethod(), request.build())
        .thenCompose(
            page -> {
              for (var it : page.getFoundList()) {
                all.add(decided(it.getTransfer(), it.getOperation(), it.getOutcome()));
              }
              Instant time = observed(page.getTimestamp());
              request.setAt(ReadAt.time(time).wire).setAfter(page.getNext());
              return page.hasNext()
                  ? findRest(request, all)
                  : CompletableFuture.completedFuture(new Matches(time, all));
            });
  }

  private static boolean isTooLong(String text) {
    return text.getBytes(UTF_8).length > TEXT_BYTES_MAX;
  }

  /** Whether it has half of a surrogate pair, which protobuf would send as "?". */
  private static boolean isBroken(String text) {
    return !text.isEmpty()
        && text.codePoints().anyMatch(it -> Character.getType(it) == Character.SURROGATE);
  }

  private static <T> CompletableFuture<T> brokenText(String what) {
    return invalid("MALFORMED", what + " has half of a surrogate pair, so it is no whole text");
  }

  private static long anyWallet() {
    return ThreadLocalRandom.current().nextLong();
  }

  /** Succeeds only if the money has moved. After Unknown, send the same transfer again. */
  public CompletableFuture<Instant> transfer(Transfer transfer) {
    if (!transfer.labels().isEmpty()
        || transfer.legs().stream().anyMatch(leg -> !leg.currency().isEmpty())) {
      return apply(Operation.of(transfer));
    }
    return write(
        transfer.owner(),
        transfer.legs().size(),
        transfer.reference(),
        transfer.currency().length(),
        it -> new Batches.Item(it, transfer, null, null, null));
  }

  /** The same for a hold, a capture, a void, a refund or a change of terms. */
  public CompletableFuture<Instant> apply(Operation operation) {
    if (!operation.labels().isEmpty() && !operation.labels().fit()) {
      return invalid(
          "LABELS", "a write may have 16 keys and 32 entries of metadata, with 1,024 bytes in all");
    } else if (!operation.labels().isEmpty()
        && operation.labels().texts().anyMatch(Client::isBroken)) {
      return brokenText("a key or the metadata");
    }
    Operations.Operation wire;
    try {
      wire = OperationCodec.encode(operation);
    } catch (ArithmeticException overflow) {
      return invalid("MALFORMED", "a time must fit 64 bits of nanoseconds, which end in 2262");
    }
    var legs = OperationCodec.legsOf(wire);
    int longestCode = legs.stream().mapToInt(it -> it.getCurrency().length()).max().orElse(0);
    return write(
        operation.owner(),
        legs.size(),
        operation.reference(),
        longestCode,
        it -> new Batches.Item(it, null, wire, null, null));
  }

  private CompletableFuture<Instant> write(
      long owner,
      int legs,
      String reference,
      int longestCode,
      Function<Requests.Request<Snapshot>.Try, Batches.Item> item) {
    // A node would refuse these too, but they may not even fit in a message.
    if (legs > LEGS_MAX) {
      return invalid("LEG_COUNT", "a transfer has 2 to " + LEGS_MAX + " legs");
    } else if (reference.getBytes(UTF_8).length > REFERENCE_BYTES_MAX) {
      return invalid(
          "REFERENCE_TOO_LONG", "a reference has at most " + REFERENCE_BYTES_MAX + " bytes");
    } else if (isBroken(reference)) {
      return brokenText("the reference");
    } else if (longestCode > REFERENCE_BYTES_MAX) {
      return invalid("CURRENCY_CODE", "a currency is a short code, such as EUR");
    }
    return requests
        .<Snapshot>start(owner, true, false, it -> batches.add(item.apply(it)))
        .thenApply(Snapshot::time);
  }

  /**
   * Sends them a few thousand at a time, and returns when all have ended. They are separate
   * transfers, and take effect in any order: one that spends what another brings may be declined.
   */
  public List<CompletableFuture<Instant>> transferMany(Iterable<Transfer> transfers)
      throws InterruptedException {
    return sendMany(transfers, this::transfer);
  }

  /** The same for any operations. */
  public List<CompletableFuture<Instant>> applyMany(Iterable<Operation> operations)
      throws InterruptedException {
    return sendMany(operations, this::apply);
  }

  private static <T> List<CompletableFuture<Instant>> sendMany(
      Iterable<T> all, Function<T, CompletableFuture<Instant>> send) throws InterruptedException {
    var room = new Semaphore(TRANSFERS_UNDER_WAY);
    var results = new ArrayList<CompletableFuture<Instant>>();
    for (T one : all) {
      room.acquire();
      CompletableFuture<Instant> result;
      try {
        result = send.apply(one);
      } catch (RuntimeException unsent) {
        // It fails alone, since the caller needs the results of those that have left.
        result = invalid("MALFORMED", unsent.toString());
      }
      var unused = result.whenComplete((time, error) -> room.release());
      results.add(result);
    }
    room.acquire(TRANSFERS_UNDER_WAY);
    return results;
  }

  /** What became of a transfer. */
  public CompletableFuture<Found> lookup(long owner, UUID id) {
    return lookup(owner, id, false).thenApply(this::found);
  }

  private CompletableFuture<LookupReply> lookup(long owner, UUID id, boolean withRemainder) {
    var request =
        LookupRequest.newBuilder()
            .setOwner(owner)
            .setId(Transfer.encode(id))
            .setSeen(links.seen.get())
            .setWithRemainder(withRemainder)
            .build();
    return read(owner, LedgerGrpc.getLookupMethod(), request);
  }

  /** What is left of a hold, transfer or capture. It is empty unless one has been confirmed. */
  public CompletableFuture<Optional<Answers.Remainder>> remainder(long owner, UUID id) {
    return lookup(owner, id, true)
        .thenApply(
            reply -> {
              links.observe(reply.getOutcome().getTimestamp());
              return Optional.of(reply.getRemainder())
                  .filter(it -> reply.hasRemainder())
                  .map(OperationCodec::remainder);
            });
  }

  private Found found(LookupReply reply) {
    if (!reply.hasOutcome()) {
      return reply.getState() == LookupReply.State.STATE_NOTHING
          ? new Found.Nothing(observed(reply.getTimestamp()))
          : new Found.Pending();
    }
    links.observe(reply.getOutcome().getTimestamp());
    return decided(reply.getTransfer(), reply.getOperation(), reply.getOutcome());
  }

  static Found decided(
      Types.Transfer wire, Operations.RecordedOperation operation, Types.Outcome outcome) {
    Instant time = instant(outcome.getTimestamp());
    Transfer transfer = Transfer.decode(wire);
    var details = OperationCodec.details(operation);
    return outcome.hasDeclinedWallet()
        ? new Found.Declined(
            time,
            transfer,
            outcome.getDeclinedWallet(),
            OperationCodec.reason(outcome.getReason()),
            details)
        : new Found.Confirmed(time, transfer, details);
  }

  /** Up to 10,000 wallets in one snapshot. With none, it only picks a time. */
  public CompletableFuture<Snapshot> balances(List<Long> wallets, ReadAt at) {
    Objects.requireNonNull(at, "at");
    if (wallets.size() > READ_WALLETS_MAX) {
      return invalid("OVERSIZED", "a read has at most " + READ_WALLETS_MAX + " wallets");
    }
    var asked = List.copyOf(wallets);
    return requests.start(
        asked.isEmpty() ? 0 : asked.get(0),
        false,
        false,
        it -> batches.add(new Batches.Item(it, null, null, asked, at)));
  }

  /** The same, with what each has held and its terms. */
  public CompletableFuture<Wallets> wallets(List<Long> wallets, ReadAt at) {
    if (wallets.size() > READ_WALLETS_MAX) {
      return invalid("OVERSIZED", "a read has at most " + READ_WALLETS_MAX + " wallets");
    }
    var request =
        Operations.WalletsRequest.newBuilder()
            .addAllWallets(wallets)
            .setAt(at.wire)
            .setSeen(links.seen.get());
    return read(
            wallets.isEmpty() ? 0 : wallets.get(0), LedgerGrpc.getWalletsMethod(), request.build())
        .thenApply(
            it ->
                new Wallets(
                    observed(it.getTimestamp()),
                    it.getWalletsList().stream().map(OperationCodec::wallet).toList()));
  }

  /** A leased read of up to 16 wallets that waits for no undecided transfer. */
  public CompletableFuture<SettledBalances> settledBalances(List<Long> wallets) {
    var request =
        SettledBalancesRequest.newBuilder().addAllWallets(wallets).setSeen(links.seen.get());
    Function<LedgerOuterClass.SettledBalance, SettledBalance> decode =
        it -> new SettledBalance(it.getBalance(), it.getDebitsInDoubt(), it.getCreditsInDoubt());
    long first = wallets.isEmpty() ? 0 : wallets.get(0);
    return read(first, LedgerGrpc.getSettledBalancesMethod(), request.build())
        .thenApply(
            it ->
                new SettledBalances(
                    observed(it.getTimestamp()),
                    it.getBalancesList().stream().map(decode).toList()));
  }

  /** A wallet's open holds in one snapshot, soonest to expire first. */
  public CompletableFuture<List<OpenHold>> holds(long wallet, ReadAt at) {
    var first = Operations.HoldsRequest.newBuilder().setWallet(wallet).setAt(at.wire);
    return holds(first.setSeen(links.seen.get()), new ArrayList<>());
  }

  private CompletableFuture<List<OpenHold>> holds(
      Operations.HoldsRequest.Builder request, List<OpenHold> all) {
    return read(request.getWallet(), LedgerGrpc.getHoldsMethod(), request.build())
        .thenCompose(
            page -> {
              for (var it : page.getHoldsList()) {
                var hold = OperationCodec.identity(it.getHold());
                all.add(new OpenHold(hold, it.getAmount(), instant(it.getExpiresAt())));
              }
              request
                  .setAt(ReadAt.time(observed(page.getTimestamp())).wire)
                  .setAfter(page.getNext());
              return page.hasNext() ? holds(request, all) : CompletableFuture.completedFuture(all);
            });
  }

  /**
   * Gives a wallet's postings in order, without their references. Returns the period's end, and
   * only once they are complete.
   */
  public Instant statement(long wallet, Period period, Consumer<Posting> each)
      throws InterruptedException {
    return statement(wallet, period, false, each);
  }

  /** The same with each posting's reference, which costs a lookup for each. */
  public Instant statementWithReferences(long wallet, Period period, Consumer<Posting> each)
      throws InterruptedException {
    return statement(wallet, period, true, each);
  }

  private Instant statement(long wallet, Period period, boolean references, Consumer<Posting> each)
      throws InterruptedException {
    Function<Period, StatementRequest> request =
        it ->
            StatementRequest.newBuilder()
                .setWallet(wallet)
                .setPeriod(it.wire)
                .setWithReferences(references)
                .setSeen(links.seen.get())
                .build();
    var read =
        new LongRead<>(
            links, LedgerGrpc.getStatementMethod(), request, Client::postings, Posting::cursor);
    return instant(read.run(period, each).getTimestamp());
  }

  /**
   * Up to {@code count} postings, newest first and with their references.
   *
   * @param before empty for the first page, and then the cursor of the last page's last posting
   */
  public List<Posting> newestPostings(long wallet, int count, String before)
      throws InterruptedException {
    if (count <= 0) {
      throw new IllegalArgumentException("the count of postings must be positive");
    }
    Function<Period, StatementRequest> request =
        rest ->
            StatementRequest.newBuilder()
                .setWallet(wallet)
                .setNewestFirst(true)
                .setLimit(count)
                .setBeforeCursor(rest.wire.getAfterCursor())
                .setWithReferences(true)
                .setSeen(links.seen.get())
                .build();
    var found = new ArrayList<Posting>();
    new LongRead<>(
            links, LedgerGrpc.getStatementMethod(), request, Client::postings, Posting::cursor)
        .run(Period.ALL.after(before), found::add);
    return found.stream().limit(count).toList();
  }

  private static Part<Posting> postings(StatementPart part) {
    var rows = new ArrayList<Posting>();
    for (var line : part.getLinesList()) {
      var at = line.getPosition();
      rows.add(
          new Posting(
              instant(at.getTimestamp()),
              at.getOwner(),
              Transfer.decode(at.getId()),
              line.getChange(),
              line.getBalanceAfter(),
              line.getCursor(),
              line.getReference(),
              OperationCodec.details(line)));
    }
    return new Part<>(
        part.getTimestamp(), rows, part.hasEnd() ? part.getEnd() : null, part.getStalled());
  }

  /** Gives every commit in order. Returns the period's end, and only once they are complete. */
  public Instant journal(Period period, Consumer<Commit> each) throws InterruptedException {
    Function<Period, JournalRequest> request =
        it -> JournalRequest.newBuilder().setPeriod(it.wire).setSeen(links.seen.get()).build();
    var read =
        new LongRead<>(
            links, LedgerGrpc.getJournalMethod(), request, Client::commits, Commit::cursor);
    return instant(read.run(period, each).getTimestamp());
  }

  private static Part<Commit> commits(JournalPart part) {
    var rows = new ArrayList<Commit>();
    for (var commit : part.getCommitsList()) {
      rows.add(
          new Commit(
              instant(commit.getTimestamp()),
              Transfer.decode(commit.getTransfer()),
              commit.getCursor(),
              OperationCodec.details(commit.getOperation())));
    }
    return new Part<>(
        part.getTimestamp(), rows, part.hasEnd() ? part.getEnd() : null, part.getStalled());
  }

  /** Gives each event once and in order, as it happens. It returns only if the query has an end. */
  public void feed(FeedQuery query, Consumer<Event> each) throws InterruptedException {
    Function<Period, FeedRequest> request =
        it -> {
          var rest = it.wire.hasAfterCursor() ? query.after(it.wire.getAfterCursor()) : query;
          return rest.wire.toBuilder().setSeen(links.seen.get()).build();
        };
    new LongRead<>(links, LedgerGrpc.getFeedMethod(), request, Events::of, Event::cursor)
        .run(Period.ALL, each);
  }

  /** Adds up all wallets in one snapshot. */
  public Audit audit(ReadAt at) throws InterruptedException {
    return auditWith(at, false, row -> {});
  }

  /** Also gives every wallet, in no order. After an exception, discard what it gave. */
  public Audit audit(ReadAt at, Consumer<WalletBalance> each) throws InterruptedException {
    return auditWith(at, true, each);
  }

  private Audit auditWith(ReadAt at, boolean everyBalance, Consumer<WalletBalance> each)
      throws InterruptedException {
    Function<Period, AuditRequest> request =
        it ->
            AuditRequest.newBuilder()
                .setAt(it.wire.getUntil())
                .setEveryBalance(everyBalance)
                .setSeen(links.seen.get())
                .build();
    var totals = new HashMap<String, Total>();
    Function<AuditPart, Part<WalletBalance>> decode =
        part -> {
          for (var total : part.getTotalsList()) {
            totals.put(
                total.getCurrency(),
                new Total(
                    total.getWallets(),
                    new BigInteger(total.getBalance()),
                    new BigInteger(total.getOpeningBalance())));
          }
          return walletBalances(part).counting(part.hasEnd() ? 0 : part.getTotalsCount());
        };
    AuditPart last =
        new LongRead<>(links, LedgerGrpc.getAuditMethod(), request, decode, null)
            .run(Period.ALL.until(at), each);
    return new Audit(instant(last.getTimestamp()), Map.copyOf(totals));
  }

  private static Part<WalletBalance> walletBalances(AuditPart part) {
    var rows = new ArrayList<WalletBalance>();
    for (var run : part.getBalancesList()) {
      for (int i = 0; i < run.getWalletsCount(); i++) {
        rows.add(new WalletBalance(run.getWallets(i), run.getCurrency(), run.getBalances(i)));
      }
    }
    return new Part<>(
        part.getTimestamp(), rows, part.hasEnd() ? part.getEnd() : null, part.getStalled());
  }

  private <Q, R> CompletableFuture<R> read(long wallet, MethodDescriptor<Q, R> method, Q request) {
    return requests.start(
        wallet,
        false,
        false,
        it -> unary(it.node, method, request, it.leftNanos(), it::answer, it::fail));
  }

  private <Q, R> void unary(
      Node node,
      MethodDescriptor<Q, R> method,
      Q request,
      long limitNanos,
      Consumer<R> answered,
      Consumer<Failure> failed) {
    var reply = new AtomicReference<R>();
    Consumer<Failure> ended =
        why -> {
          if (reply.get() != null) {
            answered.accept(reply.get());
          } else {
            failed.accept(why == null ? Failure.broken(node, "the call ended with no reply") : why);
          }
        };
    var call = links.call(node, method, request, limitNanos, reply::set, ended);
    call.request(2);
    links.watch(node, call);
  }

  private static <T> CompletableFuture<T> invalid(String kind, String message) {
    return CompletableFuture.failedFuture(new MeridianException.Invalid(message, kind, 0));
  }
}
