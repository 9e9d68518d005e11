import static java.lang.Long.parseLong;
import static java.lang.Long.parseUnsignedLong;
import static java.lang.Long.toUnsignedString;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.client.Answers.Found;
import meridian.client.Client;
import meridian.client.Leg;
import meridian.client.MeridianException;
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

  private static String row(Instant time, long owner, UUID id, String cursor) {
    var bytes =
        ByteBuffer.allocate(16)
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits());
    return nanos(time)
        + " "
        + toUnsignedString(owner)
        + " "
        + new BigInteger(1, bytes.array())
        + " "
        + cursor;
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
      case "balances" -> {
        long at = parseLong(words.get(1));
        var wallets = words.stream().skip(2).map(Long::parseUnsignedLong).toList();
        var snapshot =
            client
                .balances(
                    wallets, at == 0 ? ReadAt.STRONG : ReadAt.time(Instant.EPOCH.plusNanos(at)))
                .join();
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
      case "journal" ->
          client.journal(
              period(words, 1),
              it ->
                  lines.add(
                      row(it.time(), it.transfer().owner(), it.transfer().id(), it.cursor())));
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
        System.out.println(String.join("\n", lines));
      }
    }
  }
}
