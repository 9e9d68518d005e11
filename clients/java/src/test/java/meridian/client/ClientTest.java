package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import meridian.v1.Feed.FeedRequest;
import meridian.v1.LedgerGrpc;
import meridian.v1.LedgerOuterClass;
import meridian.v1.LedgerOuterClass.AuditPart;
import meridian.v1.LedgerOuterClass.AuditRequest;
import meridian.v1.LedgerOuterClass.Batch;
import meridian.v1.LedgerOuterClass.FeedPart;
import meridian.v1.LedgerOuterClass.JournalPart;
import meridian.v1.LedgerOuterClass.JournalRequest;
import meridian.v1.LedgerOuterClass.RoutesReply;
import meridian.v1.LedgerOuterClass.TransferColumns;
import meridian.v1.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of retrying, against a stand-in node that fails on demand. */
class ClientTest {
  private static final Transfer PAYMENT =
      Transfer.of(new UUID(0, 7), List.of(new Leg(2, 5), new Leg(3, -5)));
  private static final Types.Failure CONFIRMED =
      Types.Failure.newBuilder().setMessage("none").build();
  private static final Types.Failure LOST = Types.Failure.newBuilder().setMessage("lost").build();
  private static final Types.Failure NO_WALLET =
      Types.Failure.newBuilder()
          .setInvalid(Types.Invalid.newBuilder().setKind(Types.Invalid.Kind.KIND_UNKNOWN_WALLET))
          .build();
  private static final Types.Failure OVERLOADED =
      Types.Failure.newBuilder()
          .setRefused(Types.Refused.newBuilder().setRetryAfterNanos(1_000_000))
          .build();

  private final List<TransferColumns> batches = new CopyOnWriteArrayList<>();
  private final List<Long> untils = new CopyOnWriteArrayList<>();
  private volatile IntFunction<Types.Failure> judge;
  private Server server;
  private Client client;

  @BeforeEach
  void start() throws IOException {
    var service =
        ServerServiceDefinition.builder(LedgerGrpc.SERVICE_NAME)
            .addMethod(
                LedgerGrpc.getRoutesMethod(),
                ServerCalls.asyncUnaryCall(
                    (request, out) -> end(out, RoutesReply.getDefaultInstance())))
            .addMethod(
                LedgerGrpc.getExchangeMethod().toBuilder()
                    .setType(MethodType.SERVER_STREAMING)
                    .build(),
                ServerCalls.asyncServerStreamingCall(this::exchange))
            .addMethod(
                LedgerGrpc.getJournalMethod(), ServerCalls.asyncServerStreamingCall(this::journal))
            .addMethod(
                LedgerGrpc.getAuditMethod(), ServerCalls.asyncServerStreamingCall(this::audit))
            .addMethod(LedgerGrpc.getFeedMethod(), ServerCalls.asyncServerStreamingCall(this::feed))
            .build();
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = NettyServerBuilder.forAddress(loopback).addService(service).build().start();
    client =
        new Client(
            new Options(List.of("127.0.0.1:" + server.getPort())).timeout(Duration.ofMinutes(1)));
  }

  @AfterEach
  void stop() {
    client.close();
    server.shutdownNow();
  }

  private static <T> void end(StreamObserver<T> out, T message) {
    out.onNext(message);
    out.onCompleted();
  }

  private void exchange(Batch batch, StreamObserver<LedgerOuterClass.Answers> out) {
    batches.add(batch.getTransfers());
    var tags = batch.getTransfers().getTagsList();
    var failure = judge.apply(batches.size() - 1);
    var answers = LedgerOuterClass.Answers.newBuilder();
    if (failure.equals(LOST)) {
      out.onError(Status.UNAVAILABLE.asException());
      return;
    } else if (failure.equals(CONFIRMED)) {
      answers
          .getConfirmedBuilder()
          .addAllTags(tags)
          .addAllTimestamps(Collections.nCopies(tags.size(), 9L));
    } else {
      answers.addFailedBuilder().addAllTags(tags).setFailure(failure);
    }
    end(out, answers.build());
  }

  /** Five commits, but never more than two before the stream ends without its marker. */
  private void journal(JournalRequest request, StreamObserver<JournalPart> out) {
    untils.add(request.getPeriod().getUntil().getNanos());
    var part = JournalPart.newBuilder().setTimestamp(77);
    int at = request.getPeriod().getAfterCursor().length();
    while (part.getCommitsCount() < 2 && at < 5) {
      part.addCommitsBuilder().setCursor("c".repeat(++at));
    }
    if (at == 5) {
      part.getEndBuilder().setRows(part.getCommitsCount());
    }
    end(out, part.build());
  }

  private void audit(AuditRequest request, StreamObserver<AuditPart> out) {
    var part = AuditPart.newBuilder().setTimestamp(77);
    part.addBalancesBuilder().addWallets(1).addBalances(1);
    end(out, part.build());
  }

  /** One watermark, and then silence. */
  private void feed(FeedRequest request, StreamObserver<FeedPart> out) {
    var part = FeedPart.newBuilder();
    part.addEventsBuilder().setCursor("c").getCompleteBuilder();
    out.onNext(part.build());
  }

  private static Class<?> classOf(CompletableFuture<Instant> result) {
    return result
        .handle((time, error) -> error == null ? time : error.getCause())
        .join()
        .getClass();
  }

  private Class<?> resultOf(Types.Failure... tries) {
    batches.clear();
    judge = serial -> tries[serial];
    Class<?> result = classOf(client.transfer(PAYMENT));
    assertEquals(
        Collections.nCopies(tries.length, "7 of 3"),
        batches.stream().map(it -> it.getIdLow(0) + " of " + it.getOwners(0)).toList());
    return result;
  }

  @Test
  void newIdsBeginWithTheTime() {
    long before = System.currentTimeMillis();
    var id = Transfer.newId();
    long millis = id.getMostSignificantBits() >>> 16;
    assertTrue(before <= millis && millis <= System.currentTimeMillis());
    assertEquals(List.of(7, 2), List.of(id.version(), id.variant()));
  }

  @Test
  void onlyTheNodesWordOnEveryTryRulesOutAnEffect() {
    assertEquals(MeridianException.Invalid.class, resultOf(NO_WALLET));
    assertEquals(MeridianException.Invalid.class, resultOf(OVERLOADED, NO_WALLET));
    assertEquals(MeridianException.Unknown.class, resultOf(LOST, NO_WALLET));
    var half =
        Types.Failure.newBuilder().setHalfApplied(Types.HalfApplied.getDefaultInstance()).build();
    assertEquals(MeridianException.HalfApplied.class, resultOf(LOST, half));
    assertEquals(Instant.class, resultOf(LOST, OVERLOADED, CONFIRMED));
  }

  @Test
  void theAnswerToASlowTryCountsAlthoughTheNextWasRejected() {
    var secondCame = new CompletableFuture<Types.Failure>();
    judge =
        serial ->
            serial == 0 ? secondCame.join() : secondCame.complete(CONFIRMED) ? NO_WALLET : LOST;
    assertEquals(Instant.class, classOf(client.transfer(PAYMENT)));
  }

  @Test
  void closingEndsATransferThatIsUnderWayAsUnknown() {
    judge =
        serial -> {
          client.close();
          return LOST;
        };
    assertEquals(MeridianException.Unknown.class, classOf(client.transfer(PAYMENT)));
    assertEquals(MeridianException.Refused.class, classOf(client.transfer(PAYMENT)));
  }

  @Test
  void aRequestCarriesTheHighestTimestampSeen() {
    judge = serial -> CONFIRMED;
    client.transfer(PAYMENT).thenCompose(time -> client.transfer(PAYMENT)).join();
    assertEquals(9, batches.get(batches.size() - 1).getSeen(0));
  }

  @Test
  void aJournalThatIsCutShortGoesOnAtTheSameTimestamp() throws InterruptedException {
    var rows = new ArrayList<Integer>();
    client.journal(Period.ALL, commit -> rows.add(commit.cursor().length()));
    assertEquals(List.of(1, 2, 3, 4, 5), rows);
    assertEquals(List.of(0L, 77L, 77L), untils);
  }

  @Test
  void anOperationThatCannotBeSentFailsAloneAmongMany() throws InterruptedException {
    judge = serial -> CONFIRMED;
    var results = new ArrayList<>(client.transferMany(Arrays.asList(PAYMENT, null)));
    results.addAll(client.applyMany(List.of(Operation.hold(PAYMENT, Duration.ofDays(400_000)))));
    assertEquals(
        List.of("Instant", "Invalid", "Invalid"),
        results.stream()
            .map(it -> it.handle((time, error) -> error == null ? time : error).join())
            .map(it -> it.getClass().getSimpleName())
            .toList());
  }

  @Test
  void aResultComesHoweverManyOfTheCallersStagesBlock() throws Exception {
    int count = 2 * ForkJoinPool.getCommonPoolParallelism() + 8;
    var attached = new CompletableFuture<Types.Failure>();
    judge = serial -> attached.join();
    var begun = new Semaphore(0);
    var mayEnd = new Semaphore(0);
    Runnable stage =
        () -> {
          begun.release();
          mayEnd.acquireUninterruptibly();
        };
    for (int i = 0; i < count; i++) {
      var unused = client.transfer(PAYMENT).thenRun(stage);
    }
    attached.complete(CONFIRMED);
    try {
      assertTrue(begun.tryAcquire(count, 1, TimeUnit.MINUTES));
    } finally {
      mayEnd.release(count);
    }
  }

  @Test
  void halfOfASurrogatePairIsNeverSent() {
    String cut = "a\uD83D\uDE00".substring(0, 2);
    List<CompletableFuture<?>> calls =
        List.of(
            client.openNamed(List.of(cut), "", "EUR", 0, 0),
            client.openNamed(List.of("a"), cut, "EUR", 0, 0),
            client.resolve(List.of(cut)),
            client.find(cut, ReadAt.STRONG),
            client.transfer(PAYMENT.withReference(cut)),
            client.transfer(PAYMENT.withLabels(Labels.keys(cut))),
            client.transfer(PAYMENT.withLabels(new Labels(List.of(), Map.of("a", cut)))));
    for (var call : calls) {
      assertTrue(call.isCompletedExceptionally());
      var error = assertThrows(CompletionException.class, call::join).getCause();
      assertEquals("MALFORMED", ((MeridianException.Invalid) error).kind);
    }
    judge = batch -> CONFIRMED;
    client.transfer(PAYMENT.withReference("a\uD83D\uDE00")).join();
    assertEquals(List.of("a\uD83D\uDE00"), batches.get(0).getReferencesList());
  }

  @Test
  void closingEndsAFeed() throws IOException {
    var options = new Options(List.of("127.0.0.1:" + server.getPort()));
    var patient = new Client(options.timeout(Duration.ofHours(1)));
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () ->
            assertThrows(
                MeridianException.Refused.class,
                () -> patient.feed(FeedQuery.ALL, event -> patient.close())));
  }

  @Test
  void aListOfBalancesWithoutItsEndNeverLooksComplete() {
    assertThrows(MeridianException.Refused.class, () -> client.audit(ReadAt.STRONG, row -> {}));
  }
}
