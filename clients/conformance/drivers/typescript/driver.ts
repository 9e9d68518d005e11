// The TypeScript client's driver: see ../../README.md.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import * as meridian from "meridian-client";

type Line = (string | bigint | number | boolean | undefined)[];

const [addresses = "", ca = "", token, timeoutMs] = process.argv.slice(2);
const client = new meridian.Client({
  addresses: addresses.split(","),
  ca: readFileSync(ca),
  token,
  timeoutMs: Number(timeoutMs),
});

function resultLine(result: unknown): Line {
  if (typeof result === "bigint") return ["confirmed", result];
  if (result instanceof meridian.Declined) return ["declined", result.timestamp, result.wallet];
  if (result instanceof meridian.MeridianError) return [result.name.toLowerCase()];
  throw result;
}

function legOf(word: string): meridian.Leg {
  const [wallet = "", change = "", currency] = word.split(":");
  return { wallet: BigInt(wallet), change: BigInt(change), currency };
}

function operationOf(command: string, id: bigint, first: string, rest: string[]): meridian.Operation {
  if (command === "freeze") return { kind: "amendment", id, wallet: BigInt(first), status: "frozen" };
  if (command === "limit") {
    return { kind: "amendment", id, wallet: BigInt(first), overdraftLimit: BigInt(rest.join()) };
  }
  if (command === "cap" || command === "window") {
    const change: meridian.Amendment = { kind: "amendment", id, wallet: BigInt(first) };
    const [amount, seconds] = rest.map(BigInt);
    if (amount === undefined) change.removeLimit = command === "cap" ? "max-balance" : "debit-limit";
    else if (seconds === undefined) change.maxBalance = amount;
    else change.debitLimit = { amount, windowNanos: seconds * 10n ** 9n };
    return change;
  }
  const legs = rest.map(legOf);
  if (command === "pay") return { id, legs };
  if (command === "hold") return { kind: "hold", id, legs, expiresAfterNanos: BigInt(first) * 10n ** 9n };
  if (command === "owned")
    return { kind: "hold", id, legs, owner: BigInt(first), expiresAfterNanos: 3_600n * 10n ** 9n };
  if (command === "until") return { id, legs, validUntil: BigInt(first) };
  const [owner = 0n, number = 0n] = first.split(":").map(BigInt);
  const hold = { owner, id: number };
  if (command === "refund") return { id, legs, refunds: hold };
  if (command === "replace")
    return { kind: "hold", id, legs, expiresAfterNanos: 60n * 10n ** 9n, replaces: hold };
  if (command === "void") return { kind: "void", id, hold };
  return { kind: "capture", id, hold, legs, allowTip: command === "tip" };
}

function applied(operation: meridian.Operation): Promise<Line> {
  const failed = (error: unknown): Line =>
    error instanceof meridian.Declined ? ["declined", error.reason] : resultLine(error);
  return client.apply(operation).then(resultLine, failed);
}

function eventWords(event: meridian.Event): Line {
  if (event.kind === "opened") return ["open", event.terms.currency, event.wallets.length];
  if (event.kind !== "decided") return [event.kind];
  return [
    event.decided.state === "confirmed" ? "commit" : "decline",
    event.currency,
    event.decided.operation.id,
  ];
}

async function listed<Row>(rows: AsyncIterable<Row>, line: (row: Row) => Line): Promise<Line[]> {
  const lines = [];
  for await (const row of rows) lines.push(line(row));
  return lines;
}

async function run([command = "", ...words]: string[]): Promise<Line[]> {
  const word = (at: number): string => words[at] ?? "";
  const number = (at: number): bigint => BigInt(word(at));
  const numbers = (from: number): bigint[] => words.slice(from).map(BigInt);
  const rowLine = (it: meridian.Posting): Line => [it.timestamp, it.owner, it.id, it.cursor];
  switch (command) {
    case "now":
      return [[(await client.now()).earliest]];
    case "open":
      return [
        [(await client.openWallets(number(0), number(1), { currency: "EUR", balance: number(2) })).created],
      ];
    case "transfer":
      return [resultLine(await client.transfer({ id: number(0), legs: words.slice(1).map(legOf) }))];
    case "bulk": {
      const at = word(3).lastIndexOf(":") + 1;
      const [owner, first, id] = [word(3).slice(0, at), BigInt(word(3).slice(at)), number(2)];
      const copies = Array.from({ length: Number(word(0)) }, (_, i) =>
        operationOf(word(1), id + BigInt(i), `${owner}${first + BigInt(i)}`, words.slice(4)),
      );
      return (await client.applyMany(copies)).map(resultLine);
    }
    case "labelled": {
      const entries = word(2).split(",");
      const metadata = Object.fromEntries(entries.map((it) => it.split("=") as [string, string]));
      const copies = Array.from({ length: Number(word(0)) }, (_, i) => ({
        ...operationOf(word(3), number(4) + BigInt(i), word(5), words.slice(6)),
        keys: word(1).split(","),
        metadata,
      }));
      return (await client.applyMany(copies)).map(resultLine);
    }
    case "find": {
      const { timestamp, values } = await client.find(word(0));
      const line = ({ state, operation: { id, keys, metadata } }: meridian.Decided): Line => {
        const entries = Object.entries(metadata).map((it) => it.join("="));
        return [state, id, keys.join(), entries.sort().join()];
      };
      return [...values.map(line), [timestamp]];
    }
    case "named": {
      const terms = { currency: "EUR", balance: 100n, class: word(0) };
      return (await client.openNamed(words.slice(1), terms)).map((it) => [it]);
    }
    case "resolve":
    case "names": {
      const named = await (command === "names" ? client.namesOf(numbers(0)) : client.resolve(words));
      return [...named.values()].map((it) => [it.wallet, it.name, it.class]);
    }
    case "details": {
      const found = await client.lookup(number(0), number(1));
      if (!("operation" in found)) return [[found.state === "nothing" ? found.timestamp : found.state]];
      const { legs, held, request } = found.operation;
      return [...legs.map((leg, at) => [leg.wallet, leg.currency, held?.[at]]), await applied(request)];
    }
    case "wallets":
      return (await client.wallets(numbers(0))).values.map((it) => [
        it.currency,
        it.posted,
        it.held,
        it.overdraftLimit,
        it.status === "frozen",
      ]);
    case "limits":
      return (await client.wallets(numbers(0))).values.map(({ maxBalance, debitLimit }) => [
        maxBalance ?? 0,
        debitLimit?.amount ?? 0,
        (debitLimit?.windowNanos ?? 0n) / 10n ** 9n,
      ]);
    case "holds":
      return listed(client.holds(number(0)), (it) => [it.hold.owner, it.hold.id, it.amount, it.expiresAt]);
    case "many": {
      const [id, base] = [number(0), number(2)];
      const transfers = Array.from({ length: Number(word(1)) }, (_, i) => {
        const wallet = base + BigInt(i % 100);
        return {
          id: id + BigInt(i),
          legs: [
            { wallet, change: -1n },
            { wallet: wallet + 100n, change: 1n },
          ],
        };
      });
      return (await client.applyMany(transfers)).map(resultLine);
    }
    case "lookup": {
      const found = await client.lookup(number(0), number(1));
      if (found.state === "declined") return [[found.state, found.timestamp, found.wallet]];
      return [found.state === "confirmed" ? [found.state, found.timestamp] : [found.state]];
    }
    case "settled":
      return (await client.settledBalances(numbers(0))).values.map((it) => [
        it.balance,
        it.debitsInDoubt,
        it.creditsInDoubt,
      ]);
    case "balances": {
      const at = word(0) === "leased" ? "leased" : number(0) || "strong";
      const { timestamp, values } = await client.balances(numbers(1), at);
      return [[timestamp, ...values]];
    }
    case "statement":
      return listed(client.statement(number(0), { after: words[1] }), rowLine);
    case "references":
      return listed(client.statement(number(0), { references: true }), (it) => [it.reference]);
    case "lines":
      return listed(client.statement(number(0), { references: true }), ({ details: it }) => [
        it?.kind,
        it?.counterparty ?? 0,
        it?.heldChange,
        it?.original?.id ?? 0,
      ]);
    case "left": {
      const left = await client.remainder(number(0), number(1));
      const legs = left?.legs.map((it) => [it.wallet, it.left, it.refunded]) ?? [];
      const successor = left?.replacedBy ? [[left.replacedBy]] : [];
      return left ? [[left.holdState ?? "none", left.captured ?? 0], ...successor, ...legs] : [];
    }
    case "journal":
      return listed(client.journal({ after: words[0] }), (it) => [
        it.timestamp,
        it.operation.owner,
        it.operation.id,
        it.cursor,
      ]);
    case "newest":
      return (await client.newestPostings(number(0), Number(word(1)), words[2])).map((it) => [
        ...rowLine(it),
        it.reference,
      ]);
    case "feed": {
      const partition = { index: Number(word(0)), count: Number(word(1)) };
      const events = client.feed({ partition, until: number(2), after: words[3] });
      return listed(events, (it) => [it.timestamp, it.cursor, ...eventWords(it)]);
    }
    case "audit":
      return (await client.audit()).values.map((it) => [it.wallets, it.balance]);
    case "every":
      return listed(client.everyBalance(), (it) => [it.wallet, it.balance]);
    default:
      return [await applied(operationOf(command, number(0), word(1), words.slice(2)))];
  }
}

for await (const command of createInterface({ input: process.stdin })) {
  const began = performance.now();
  const lines = await run(command.trim().split(/\s+/)).catch((error: unknown) => [resultLine(error)]);
  lines.push(["end", Math.round((performance.now() - began) * 1000)]);
  console.log(lines.map((line) => line.join(" ")).join("\n"));
}
