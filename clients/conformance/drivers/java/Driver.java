import static java.lang.Long.parseLong;
import static java.lang.Long.parseUnsignedLong;
import static java.lang.Long.toUnsignedString;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.client.Answers.Found;
import meridian.client.Client;
import meridian.client.Event;
import meridian.client.FeedQuery;
import meridian.client.Labels;
import meridian.client.Leg;
import meridian.client.MeridianException;
import meridian.client.Operation;
import meridian.client.Options;
import meridian.client.Period;
import meridian.client.ReadAt;
import meridian.client.Transfer;

/** The Java client's driver: see ../../README.md. */
public final class Driver {
  private Driver() {}

  private static long nanos(Instant time) {
    return Duration.between(Instant.EPOCH, time).toNanos();
  }

  private static UUID id(String word) {
    var number = new BigInteger(word);
    return new UUID(number.shiftRight(64).longValue(), number.longValue());
  }

  private static BigInteger number(UUID id) {
    var bytes =
        ByteBuffer.allocate(16)
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits());
    return new BigInteger(1, bytes.array());
  }

  private static String row(Instant time, long owner, UUID id, String cursor) {
    return nanos(time) + " " + toUnsignedString(owner) + " " + number(id) + " " + cursor;
  }

  private static String eventLine(Event event) {
    String what = "complete";
    if (event instanceof Event.Opening it) {
      what = "open " + it.currency() + " " + it.wallets().size();
    } else if (event instanceof Event.Decided it && it.found() instanceof Found.Confirmed found) {
      what = "commit " + it.currency() + " " + number(found.transfer().id());
    } else if (event instanceof Event.Decided it && it.found() instanceof Found.Declined found) {
      what = "decline " + it.currency() + " " + number(found.transfer().id());
    }
    return nanos(event.time()) + " " + event.cursor() + " " + what;
  }

  private static FeedQuery feedQuery(List<String> words) {
    var query =
        FeedQuery.ALL
            .partition(Integer.parseInt(words.get(1)), Integer.parseInt(words.get(2)))
            .until(Instant.EPOCH.plusNanos(parseLong(words.get(3))));
    return words.size() > 4 ? query.after(words.get(4)) : query;
  }

  private static Operation operation(String command, UUID id, String first, List<String> rest) {
    var legs =
        rest.stream()
            .map(leg -> (leg + ":").split(":", -1))
            .map(it -> new Leg(parseUnsignedLong(it[0]), parseLong(it[1]), it[2]));
    return switch (command) {
      case "freeze" -> Operation.setStatus(id, parseUnsignedLong(first), Operation.Status.FROZEN);
      case "limit" ->
          Operation.setOverdraftLimit(id, parseUnsignedLong(first), parseLong(rest.get(0)));
      case "cap" ->
          Operation.setMaxBalance(
              id, parseUnsignedLong(first), rest.stream().findFirst().map(Long::parseLong));
      case "window" ->
          Operation.setDebitLimit(
              id, parseUnsignedLong(first), rest.stream().findFirst().map(it -> debitLimit(rest)));
      case "pay" -> Operation.of(Transfer.of(id, legs.toList()));
      case "hold" ->
          Operation.hold(Transfer.of(id, legs.toList()), Duration.ofSeconds(parseLong(first)));
      case "owned" ->
          Operation.hold(Transfer.of(id, legs.toList()), Duration.ofHours(1))
              .withOwner(parseUnsignedLong(first));
      case "until" ->
          Operation.of(Transfer.of(id, legs.toList()))
              .withValidUntil(Instant.EPOCH.plusNanos(parseLong(first)));
      case "refund" -> Operation.refund(id, identity(first), legs.toList());
      case "replace" ->
          Operation.hold(Transfer.of(id, legs.toList()), Duration.ofMinutes(1))
              .replacing(identity(first));
      case "tip" -> Operation.captureWithTip(id, identity(first), legs.toList());
      case "void" -> Operation.voidHold(id, identity(first));
      default -> Operation.capture(id, identity(first), legs.toList(), false);
    };
  }

  private static Operation.DebitLimit debitLimit(List<String> words) {
    var window = Duration.ofSeconds(parseLong(words.get(1)));
    return new Operation.DebitLimit(parseLong(words.get(0)), window);
  }

  private static Operation.Identity identity(String word) {
    String[] parts = word.split(":", 2);
    return new Operation.Identity(parseUnsignedLong(parts[0]), id(parts[1]));
  }

  private static String applied(Client client, Operation operation) {
    try {
      return "confirmed " + nanos(client.apply(operation).join());
    } catch (CompletionException error) {
      return error.getCause() instanceof MeridianException.Declined it
          ? "declined " + it.reason
          : errorLine(error);
    }
  }

  private static String errorLine(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return cause instanceof MeridianException.Declined it
        ? "declined " + nanos(it.time) + " " + toUnsignedString(it.wallet)
        : cause.getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  private static String resultLine(CompletableFuture<Instant> result) {
    return result
        .handle((time, error) -> error == null ? "confirmed " + nanos(time) : errorLine(error))
        .join();
  }

  private static String foundLine(Found found) {
    if (found instanceof Found.Declined it) {
      return "declined " + nanos(it.time()) + " " + toUnsignedString(it.wallet());
    }
    return found instanceof Found.Confirmed it
        ? "confirmed " + nanos(it.time())
        : found instanceof Found.Nothing ? "nothing" : "pending";
  }

  private static String matchLine(Found found) {
    var it =
        found instanceof Found.Confirmed paid
            ? paid.transfer()
            : ((Found.Declined) found).transfer();
    var entries =
        it.labels().metadata().entrySet().stream().map(Object::toString).sorted().toList();
    String labels = String.join(",", it.labels().keys()) + " " + String.join(",", entries);
    return (found instanceof Found.Confirmed ? "confirmed " : "declined ")
        + number(it.id())
        + " "
        + labels;
  }

  private static Period period(List<String> words, int at) {
    return words.size() > at ? Period.ALL.after(words.get(at)) : Period.ALL;
  }

  private static List<String> run(Client client, List<String> words) throws InterruptedException {
    var lines = new ArrayList<String>();
    switch (words.get(0)) {
      case "now" -> lines.add("" + nanos(client.now().join().earliest()));
      case "open" -> {
        var opened =
            client.openWallets(
                parseUnsignedLong(words.get(1)),
                parseUnsignedLong(words.get(2)),
                "EUR",
                parseLong(words.get(3)),
                0);
        lines.add("" + opened.join().created());
      }
      case "transfer" -> {
        var legs =
            words.stream()
                .skip(2)
                .map(leg -> leg.split(":"))
                .map(it -> new Leg(parseUnsignedLong(it[0]), parseLong(it[1])));
        lines.add(resultLine(client.transfer(Transfer.of(id(words.get(1)), legs.toList()))));
      }
      case "hold",
          "owned",
          "capture",
          "void",
          "refund",
          "until",
          "freeze",
          "limit",
          "cap",
          "window",
          "replace",
          "tip" -> {
        var rest = words.subList(3, words.size());
        lines.add(applied(client, operation(words.get(0), id(words.get(1)), words.get(2), rest)));
      }
      case "bulk" -> {
        var operations = new ArrayList<Operation>();
        int cut = words.get(4).lastIndexOf(':') + 1;
        long number = parseLong(words.get(4).substring(cut));
        for (long i = 0, count = parseLong(words.get(1)); i < count; i++) {
          var id = new UUID(0, parseLong(words.get(3)) + i);
          String first = words.get(4).substring(0, cut) + (number + i);
          operations.add(operation(words.get(2), id, first, words.subList(5, words.size())));
        }
        client.applyMany(operations).forEach(result -> lines.add(resultLine(result)));
      }
      case "labelled" -> {
        var metadata = new HashMap<String, String>();
        for (String entry : words.get(3).split(",")) {
          metadata.put(entry.split("=")[0], entry.split("=")[1]);
        }
        var labels = new Labels(List.of(words.get(2).split(",")), metadata);
        var operations = new ArrayList<Operation>();
        for (long i = 0, count = parseLong(words.get(1)); i < count; i++) {
          var id = new UUID(0, parseLong(words.get(5)) + i);
          var rest = words.subList(7, words.size());
          operations.add(operation(words.get(4), id, words.get(6), rest).withLabels(labels));
        }
        client.applyMany(operations).forEach(result -> lines.add(resultLine(result)));
      }
      case "find" -> {
        var matches = client.find(words.get(1), ReadAt.STRONG).join();
        matches.operations().forEach(it -> lines.add(matchLine(it)));
        lines.add("" + nanos(matches.time()));
      }
      case "named" -> {
        var opened = client.openNamed(words.subList(2, words.size()), words.get(1), "EUR", 100, 0);
        opened.join().forEach(wallet -> lines.add("" + wallet));
      }
      case "resolve", "names" -> {
        var asked = words.subList(1, words.size());
        var named =
            words.get(0).equals("resolve")
                ? client.resolve(asked)
                : client.namesOf(asked.stream().map(Long::parseUnsignedLong).toList());
        named
            .join()
            .forEach(it -> lines.add(it.wallet() + " " + it.name() + " " + it.walletClass()));
      }
      case "details" -> {
        var found = client.lookup(parseUnsignedLong(words.get(1)), id(words.get(2))).join();
        if (found instanceof Found.Confirmed it) {
          var details = it.details().orElseThrow();
          details
              .currencies()
              .forEach(
                  (wallet, code) ->
                      lines.add(
                          wallet + " " + code + " " + details.held().getOrDefault(wallet, 0L)));
          lines.add(applied(client, details.request()));
        } else {
          lines.add("" + nanos(((Found.Nothing) found).time()));
        }
      }
      case "wallets" -> {
        var wallets = words.stream().skip(1).map(Long::parseUnsignedLong).toList();
        for (var it : client.wallets(wallets, ReadAt.STRONG).join().wallets()) {
          String amounts = it.posted() + " " + it.held() + " " + it.overdraftLimit();
          lines.add(it.currency() + " " + amounts + " " + (it.status() == Operation.Status.FROZEN));
        }
      }
      case "limits" -> {
        var wallets = List.of(parseUnsignedLong(words.get(1)));
        var found = client.wallets(wallets, ReadAt.STRONG).join().wallets().get(0);
        var debits = found.debitLimit().map(it -> it.amount() + " " + it.window().toSeconds());
        lines.add(found.maxBalance().orElse(0L) + " " + debits.orElse("0 0"));
      }
      case "holds" -> {
        for (var it : client.holds(parseUnsignedLong(words.get(1)), ReadAt.STRONG).join()) {
          String hold = toUnsignedString(it.hold().owner()) + " " + number(it.hold().id());
          lines.add(hold + " " + it.amount() + " " + nanos(it.expiry()));
        }
      }
      case "many" -> {
        var transfers = new ArrayList<Transfer>();
        for (long i = 0, count = parseLong(words.get(2)); i < count; i++) {
          long payer = parseLong(words.get(3)) + i % 100;
          var legs = List.of(new Leg(payer, -1), new Leg(payer + 100, 1));
          transfers.add(Transfer.of(new UUID(0, parseLong(words.get(1)) + i), legs));
        }
        client.transferMany(transfers).forEach(result -> lines.add(resultLine(result)));
      }
      case "lookup" ->
          lines.add(
              foundLine(client.lookup(parseUnsignedLong(words.get(1)), id(words.get(2))).join()));
      case "settled" -> {
        var snapshot = client.settledBalances(List.of(parseUnsignedLong(words.get(1)))).join();
        for (var it : snapshot.balances()) {
          lines.add(it.balance() + " " + it.debitsInDoubt() + " " + it.creditsInDoubt());
        }
      }
      case "balances" -> {
        var at =
            switch (words.get(1)) {
              case "0" -> ReadAt.STRONG;
              case "leased" -> ReadAt.LEASED;
              default -> ReadAt.time(Instant.EPOCH.plusNanos(parseLong(words.get(1))));
            };
        var wallets = words.stream().skip(2).map(Long::parseUnsignedLong).toList();
        var snapshot = client.balances(wallets, at).join();
        lines.add(
            nanos(snapshot.time())
                + " "
                + String.join(" ", snapshot.balances().stream().map(String::valueOf).toList()));
      }
      case "statement" ->
          client.statement(
              parseUnsignedLong(words.get(1)),
              period(words, 2),
              it -> lines.add(row(it.time(), it.owner(), it.id(), it.cursor())));
      case "references" ->
          client.statementWithReferences(
              parseUnsignedLong(words.get(1)), Period.ALL, it -> lines.add(it.reference()));
      case "lines" ->
          client.statementWithReferences(
              parseUnsignedLong(words.get(1)),
              Period.ALL,
              row -> {
                var it = row.details().orElseThrow();
                String other = toUnsignedString(it.counterparty().orElse(0L));
                var original = it.original().map(of -> number(of.id())).orElse(BigInteger.ZERO);
                lines.add(it.kind() + " " + other + " " + it.heldChange() + " " + original);
              });
      case "left" -> {
        var found = client.remainder(parseUnsignedLong(words.get(1)), id(words.get(2))).join();
        for (var left : found.stream().toList()) {
          lines.add(left.holdState().orElse("none") + " " + left.captured().orElse(0L));
          left.replacedBy().ifPresent(it -> lines.add(number(it).toString()));
          left.legs().forEach(it -> lines.add(it.wallet() + " " + it.left() + " " + it.refunded()));
        }
      }
      case "journal" ->
          client.journal(
              period(words, 1),
              it ->
                  lines.add(
                      row(it.time(), it.transfer().owner(), it.transfer().id(), it.cursor())));
      case "newest" -> {
        String before = words.size() > 3 ? words.get(3) : "";
        int count = Integer.parseInt(words.get(2));
        for (var it : client.newestPostings(parseUnsignedLong(words.get(1)), count, before)) {
          lines.add(row(it.time(), it.owner(), it.id(), it.cursor()) + " " + it.reference());
        }
      }
      case "feed" -> client.feed(feedQuery(words), it -> lines.add(eventLine(it)));
      case "audit" ->
          client
              .audit(ReadAt.STRONG)
              .totals()
              .values()
              .forEach(it -> lines.add(it.wallets() + " " + it.balance()));
      case "every" ->
          client.audit(
              ReadAt.STRONG, it -> lines.add(toUnsignedString(it.wallet()) + " " + it.balance()));
      default -> throw new IllegalArgumentException("there is no command " + words);
    }
    return lines;
  }

  public static void main(String[] arguments) throws Exception {
    var options =
        new Options(List.of(arguments[0].split(",")))
            .credentials(Path.of(arguments[1]), arguments[2])
            .timeout(Duration.ofMillis(parseLong(arguments[3])));
    var commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var out = new PrintStream(System.out, true, UTF_8);
    try (var client = new Client(options)) {
      for (String command; (command = commands.readLine()) != null; ) {
        long began = System.nanoTime();
        var lines = new ArrayList<String>();
        try {
          lines.addAll(run(client, List.of(command.split(" "))));
        } catch (MeridianException | CompletionException error) {
          lines.add(errorLine(error));
        }
        lines.add("end " + (System.nanoTime() - began) / 1000);
        out.println(String.join("\n", lines));
      }
    }
  }
}
