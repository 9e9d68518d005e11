import { X509Certificate } from "node:crypto";

import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";

import { type Answer, Batches, type Item } from "./batches.js";
import { encode, type LongRead, type Method, pagesOf, retried, sendOnce } from "./calls.js";
import { Cluster } from "./cluster.js";
import * as decode from "./decode.js";
import * as wire from "./encode.js";
import { Denied, Invalid, MeridianError, Refused, Unknown } from "./errors.js";
import { Ledger, LookupReply_State, type OpenWalletsReply } from "./gen/meridian/v1/ledger_pb.js";
import type { Position } from "./gen/meridian/v1/types_pb.js";
import type { Credentials } from "./link.js";
import { unsent } from "./miss.js";
import { anyWallet, PATIENCE_MS, Request, Tries } from "./retry.js";
import type * as v from "./values.js";

const WALLETS_PER_OPENING = 1n << 17n;
const NAMES_PER_CALL = 1000;
const WRITES_UNDER_WAY = 4096;
const TIMEOUT_MS_MAX = 2 ** 31 - 1;
const ADDRESS = /^([\w.-]+|\[[\da-f:.]+\]):\d{1,5}$/i;
const OPTIONS = ["addresses", "ca", "token", "region", "timeoutMs"];
const calls = Ledger.method;

export interface Options {
  /** `HOST:PORT` of the API of a few nodes. The client learns of the others, and of changes. */
  addresses: readonly string[];
  /** The contents of the cluster's `ca.pem`. It and `token` are left out only for a cluster without keys. */
  ca?: string | Uint8Array;
  /** A function is asked at each call, for a token that is replaced now and then. */
  token?: string | (() => string);
  /** Where the caller is. Reads then go to nodes of that region. */
  region?: number;
  /** For a request with all its tries, and for each part of a long answer. The default is 10 s. */
  timeoutMs?: number;
}

function callsOf<T>(all: T[]): T[][] {
  const part = (_: unknown, call: number): T[] =>
    all.slice(call * NAMES_PER_CALL, (call + 1) * NAMES_PER_CALL);
  return Array.from({ length: Math.ceil(all.length / NAMES_PER_CALL) }, part);
}

function credentialsOf({ ca, token }: Options): Credentials | undefined {
  if (ca === undefined && token === undefined) return undefined;
  // That also takes off a byte order mark.
  const pem = (typeof ca === "string" ? ca : new TextDecoder().decode(ca)).trim();
  try {
    new X509Certificate(pem);
  } catch (cause) {
    throw new TypeError("`ca` has no certificate: give the contents of the cluster's ca.pem", { cause });
  }
  if (token !== undefined && typeof token !== "function" && !/^[!-~]+$/.test(String(token).trim())) {
    throw new TypeError("`token` must be one line of text: give the contents of a token's file");
  }
  return { ca: pem, token: typeof token === "function" ? token : () => String(token ?? "") };
}

/**
 * A handle to a cluster. Concurrent calls share batches, so make one for the whole process.
 *
 * Every request is retried, on other nodes if need be, until it is answered or its time is up. That is safe
 * because a write has one outcome however often it is sent. A failure is a {@link MeridianError}.
 */
export class Client {
  readonly #cluster: Cluster;
  readonly #writes: Batches;
  readonly #reads: Batches;

  /** It connects to a node when a request needs it. */
  constructor(options: Options) {
    const { addresses, region, timeoutMs = 10_000 } = options;
    const unknown = Object.keys(options).find((it) => !OPTIONS.includes(it));
    if (unknown !== undefined) {
      throw new TypeError(`there is no option ${JSON.stringify(unknown)}, but only: ${OPTIONS.join(", ")}`);
    }
    if (typeof timeoutMs !== "number" || typeof (region ?? 0) !== "number") {
      throw new TypeError("timeoutMs and region must be numbers, and not text");
    }
    if (
      addresses.length === 0 ||
      !addresses.every((it) => ADDRESS.test(it) && URL.canParse(`http://${it}`))
    ) {
      throw new TypeError(`give at least one address, each as HOST:PORT, and not "${addresses.join()}"`);
    }
    if (!(timeoutMs > 0 && timeoutMs <= TIMEOUT_MS_MAX)) {
      throw new RangeError(`timeoutMs must be above 0, and at most ${TIMEOUT_MS_MAX}`);
    }
    this.#cluster = new Cluster(addresses, credentialsOf(options), timeoutMs, region);
    [this.#writes, this.#reads] = [new Batches(this.#cluster), new Batches(this.#cluster)];
  }

  /** Ends the connections. Writes that are under way end as {@link Unknown}. An idle client need not be closed. */
  close(): void {
    this.#cluster.close();
  }

  /** The highest timestamp in any answer so far. Every later request is ordered above it. */
  get seen(): bigint {
    return this.#cluster.seen;
  }

  /** Takes over what another client has {@link seen}. */
  observe(timestamp: bigint): void {
    this.#cluster.observe(wire.signed("a timestamp", timestamp));
  }

  /** Its `earliest` is above every transfer that was confirmed before the call. */
  async now(): Promise<v.Interval> {
    const { earliest, latest } = await this.#read(calls.now, anyWallet(), { seen: this.seen });
    this.observe(earliest);
    return { earliest, latest };
  }

  /**
   * Opens the wallets from `first` to `last`, both included. It may be repeated, but is not atomic: whatever
   * the error, some may have been opened.
   */
  async openWallets(first: bigint, last: bigint, terms: v.Terms): Promise<v.Opened> {
    if (wire.walletOf(last) < wire.walletOf(first)) throw wire.malformed("the range ends before it starts");
    wire.checkFields("an opening", terms, wire.TERMS_FIELDS);
    const job = { ...wire.termsOf(terms), jobWallets: BigInt.asUintN(64, last - first + 1n) || last };
    const opened = { timestamp: 0n, created: 0n };
    for (let start = first; start <= last; start += WALLETS_PER_OPENING) {
      const end = last - start < WALLETS_PER_OPENING ? last : start + WALLETS_PER_OPENING - 1n;
      const request = { ...job, ranges: [{ first: start, last: end }], seen: this.seen };
      const reply = await this.#openPart(start, request, start === first);
      opened.created += reply.created;
      if (reply.timestamp > opened.timestamp) opened.timestamp = reply.timestamp;
    }
    return opened;
  }

  /**
   * Gives each name's wallet, in the order asked, and opens those that have none yet. It too may be repeated,
   * but is not atomic.
   */
  async openNamed(names: readonly string[], terms: v.Terms & { class?: string }): Promise<bigint[]> {
    const [all, wallets] = [wire.textsOf("NAME", names), new Array<bigint>()];
    wire.checkFields("an opening", terms, [...wire.TERMS_FIELDS, "class"]);
    const job = { ...wire.termsOf(terms), class: wire.shortTextOf("NAME", terms.class ?? "") };
    for (const some of callsOf(all)) {
      const request = { ...job, names: some, jobWallets: BigInt(all.length), seen: this.seen };
      wallets.push(...(await this.#openPart(anyWallet(), request, wallets.length === 0)).wallets);
    }
    return wallets;
  }

  /** By name. It leaves out those that have no wallet. */
  async resolve(names: readonly string[]): Promise<Map<string, v.NamedWallet>> {
    const named = await this.#resolve(callsOf(wire.textsOf("NAME", names)).map((it) => ({ names: it })));
    return new Map(named.map((it) => [it.name, it]));
  }

  /** By wallet. It leaves out those that have no name. */
  async namesOf(wallets: readonly bigint[]): Promise<Map<bigint, v.NamedWallet>> {
    const named = await this.#resolve(callsOf(wallets.map(wire.walletOf)).map((it) => ({ wallets: it })));
    return new Map(named.map((it) => [it.wallet, it]));
  }

  async #resolve(requests: { names?: string[]; wallets?: bigint[] }[]): Promise<v.NamedWallet[]> {
    const named = [];
    for (const request of requests) {
      const reply = await this.#read(calls.resolve, anyWallet(), { ...request, seen: this.seen });
      named.push(...reply.wallets.map(decode.namedOf));
    }
    return named;
  }

  /**
   * Every operation that has this key, confirmed or declined, oldest first. No other can ever commit at or below
   * the snapshot's timestamp.
   */
  async find(key: string, at?: v.ReadAt): Promise<v.Snapshot<v.Decided>> {
    const values: v.Decided[] = [];
    for (let after: Position | undefined; ;) {
      const request = { key: wire.shortTextOf("LABELS", key), at: wire.readAtOf(at), after, seen: this.seen };
      const page = await this.#read(calls.find, anyWallet(), request);
      this.observe(page.timestamp);
      values.push(...page.found.flatMap((it) => (it.outcome ? [decode.decidedOf(it, it.outcome)] : [])));
      if (!page.next) return { timestamp: page.timestamp, values };
      [at, after] = [page.timestamp, page.next];
    }
  }

  async #openPart(
    near: bigint,
    request: MessageInitShape<typeof calls.openWallets.input>,
    isFirst: boolean,
  ): Promise<OpenWalletsReply> {
    const reply = await this.#open(near, encode(calls.openWallets.input, request)).catch((error: Error) => {
      const isPartial = !isFirst && (error instanceof Refused || error instanceof Denied);
      throw isPartial ? new Unknown(`only some of the wallets are open: ${error.message}`) : error;
    });
    this.observe(reply.timestamp);
    return reply;
  }

  /** An opening may rightly take seconds, as it also would at a node that is cut off. A lookup tells them apart. */
  #open(owner: bigint, request: Uint8Array): Promise<OpenWalletsReply> {
    const lookup = encode(calls.lookup.input, { owner, id: { high: anyWallet(), low: anyWallet() } });
    return retried<OpenWalletsReply>(this.#cluster, new Tries(owner, true, true), (attempt) => {
      const answer = (): void => {
        if (!attempt.request.isOver) sendOnce(calls.openWallets, request, attempt);
      };
      sendOnce(calls.lookup, lookup, {
        node: attempt.node,
        request: { isOver: false, deadline: performance.now() + 2 * PATIENCE_MS },
        answer,
        // A token that may open wallets need not read this one, and a denial is an answer.
        miss: (miss) => (miss.permanent instanceof Denied ? answer() : attempt.miss(unsent(miss))),
      });
    });
  }

  /**
   * Gives its timestamp only if the money has moved, and throws `Declined` if it never will.
   * After {@link Unknown}, send the same transfer again.
   */
  transfer(transfer: v.Transfer): Promise<bigint> {
    return this.apply(transfer);
  }

  /** The same for any operation. */
  async apply(operation: v.Operation): Promise<bigint> {
    const write = wire.writeOf(operation);
    return (await this.#exchange(this.#writes, write, new Tries(write.owner, true))) as bigint;
  }

  /**
   * Gives each operation's timestamp or error at its place. They are separate, and take effect in any order:
   * one that spends what another brings may be declined.
   */
  applyMany(operations: readonly v.Operation[]): Promise<(bigint | MeridianError)[]> {
    const [all, results] = [[...operations], new Array<bigint | MeridianError>(operations.length)];
    let [started, finished, isStarting] = [0, 0, false];
    return new Promise((resolve) => {
      const startMore = (): void => {
        if (isStarting) return;
        for (isStarting = true; started < all.length && started - finished < WRITES_UNDER_WAY;) {
          const place = started++;
          this.#start(all[place] as v.Operation, (result) => {
            results[place] = result;
            finished++;
            startMore();
          });
        }
        isStarting = false;
        if (finished === all.length) resolve(results);
      };
      startMore();
    });
  }

  #start(operation: v.Operation, settle: (result: bigint | MeridianError) => void): void {
    let write: wire.CheckedWrite;
    try {
      write = wire.writeOf(operation);
    } catch (error) {
      return settle(error instanceof Invalid ? error : wire.malformed(String(error)));
    }
    const tries = new Tries(write.owner, true);
    new Request<Answer>(
      this.#cluster,
      tries,
      (it) => this.#writes.add(write, it),
      settle as (it: Answer) => void,
    ).start();
  }

  /** What became of an operation. */
  async lookup(owner: bigint, id: v.Id): Promise<v.Found> {
    const request = { owner: wire.walletOf(owner), id: wire.idOf(id), seen: this.seen };
    const reply = await this.#read(calls.lookup, owner, request);
    if (reply.state === LookupReply_State.NOTHING) {
      this.observe(reply.timestamp);
      return { state: "nothing", timestamp: reply.timestamp };
    }
    this.observe(reply.outcome?.timestamp ?? 0n);
    return reply.outcome ? decode.decidedOf(reply, reply.outcome) : { state: "pending" };
  }

  /** What is left of a hold, transfer or capture. It is undefined unless one has been confirmed. */
  async remainder(owner: bigint, id: v.Id): Promise<v.Remainder | undefined> {
    const request = { owner: wire.walletOf(owner), id: wire.idOf(id), seen: this.seen, withRemainder: true };
    const reply = await this.#read(calls.lookup, owner, request);
    this.observe(reply.outcome?.timestamp ?? 0n);
    return reply.remainder && decode.remainderOf(reply.remainder);
  }

  /** Reads up to 10,000 wallets in one snapshot. With none, it only picks a timestamp. */
  async balances(wallets: readonly bigint[], at?: v.ReadAt): Promise<v.Snapshot<bigint>> {
    const read: Item = {
      type: "read",
      weight: 1 + wallets.length,
      wallets: wire.walletsOf(wallets),
      at: wire.readAtOf(at),
    };
    return (await this.#exchange(this.#reads, read, new Tries(wallets[0] ?? 0n))) as v.Snapshot<bigint>;
  }

  /** The same, with what each has held and its terms. */
  async wallets(wallets: readonly bigint[], at?: v.ReadAt): Promise<v.Snapshot<v.Wallet>> {
    const request = { wallets: wire.walletsOf(wallets), at: wire.readAtOf(at), seen: this.seen };
    const reply = await this.#read(calls.wallets, wallets[0] ?? 0n, request);
    this.observe(reply.timestamp);
    return { timestamp: reply.timestamp, values: reply.wallets.map(decode.walletOf) };
  }

  /** A leased read of up to 16 wallets that waits for no undecided transfer. */
  async settledBalances(wallets: readonly bigint[]): Promise<v.Snapshot<v.SettledBalance>> {
    const request = { wallets: wire.walletsOf(wallets), seen: this.seen };
    const { timestamp, balances } = await this.#read(calls.settledBalances, wallets[0] ?? 0n, request);
    this.observe(timestamp);
    const values = balances.map(({ balance, debitsInDoubt, creditsInDoubt }) => ({
      balance,
      debitsInDoubt,
      creditsInDoubt,
    }));
    return { timestamp, values };
  }

  /** A wallet's open holds in one snapshot, soonest to expire first. */
  async *holds(wallet: bigint, at?: v.ReadAt): AsyncGenerator<v.OpenHold, void, undefined> {
    let after: Position | undefined;
    do {
      const request = { wallet: wire.walletOf(wallet), at: wire.readAtOf(at), after, seen: this.seen };
      const page = await this.#read(calls.holds, wallet, request);
      this.observe(page.timestamp);
      [at, after] = [page.timestamp, page.next];
      yield* page.holds.map(({ hold, amount, expiresAt }) => ({
        hold: decode.identityOf(hold),
        amount,
        expiresAt,
      }));
    } while (after);
  }

  /** A wallet's postings in order. They are complete if it throws nothing. A reference costs a lookup for each. */
  statement(
    wallet: bigint,
    options: v.Period & { references?: boolean } = {},
  ): AsyncGenerator<v.Posting, void, undefined> {
    wire.checkFields("a statement", options, [...wire.PERIOD_FIELDS, "references"]);
    const withReferences = wire.flagOf("references", options.references);
    return this.#rows({
      method: calls.statement,
      period: options,
      request: (rest) => ({
        wallet: wire.walletOf(wallet),
        period: wire.periodOf(rest),
        withReferences,
        seen: this.seen,
      }),
      rows: (part) => part.lines.map((line) => decode.postingOf(line, withReferences)),
      cursor: (row) => row.cursor,
    });
  }

  /** Up to `count` postings, newest first and with references. For the next page, give the last one's cursor. */
  async newestPostings(wallet: bigint, count: number, before = ""): Promise<v.Posting[]> {
    if (!Number.isSafeInteger(count) || count <= 0)
      throw wire.malformed("the count must be a positive number");
    const postings: v.Posting[] = [];
    for await (const posting of this.#rows({
      method: calls.statement,
      period: { after: before },
      request: (rest) => ({
        wallet: wire.walletOf(wallet),
        beforeCursor: String(rest.after),
        limit: BigInt(count - postings.length),
        newestFirst: true,
        withReferences: true,
        seen: this.seen,
      }),
      rows: (part) => part.lines.map((line) => decode.postingOf(line, true)),
      cursor: (row) => row.cursor,
    })) {
      if (postings.push(posting) === count) break;
    }
    return postings;
  }

  /** Every confirmed operation in order. They are complete if it throws nothing. */
  journal(period: v.Period = {}): AsyncGenerator<v.Commit, void, undefined> {
    wire.checkFields("a period", period, wire.PERIOD_FIELDS);
    return this.#rows({
      method: calls.journal,
      period,
      request: (rest) => ({ period: wire.periodOf(rest), seen: this.seen }),
      rows: (part) => part.commits.map(decode.commitOf),
      cursor: (row) => row.cursor,
    });
  }

  /** Each event once and in order, as it happens. After an error, call it again with the last cursor. */
  feed(query: v.FeedQuery = {}): AsyncGenerator<v.Event, void, undefined> {
    wire.checkFields("the feed's query", query, [...wire.PERIOD_FIELDS, "partition"]);
    const { after, until, partition } = query;
    if (partition !== undefined && ![partition.index, partition.count].every(Number.isSafeInteger)) {
      throw wire.malformed("a partition has an index and a count, which are whole numbers");
    }
    return this.#rows({
      method: calls.feed,
      period: { after },
      request: (rest) => ({
        after: wire.afterOf(rest.after),
        until: until === undefined ? undefined : wire.signed("until", until),
        partition: partition?.index,
        partitions: partition?.count,
        seen: this.seen,
      }),
      rows: (part) => part.events.map(decode.eventOf),
      cursor: (row) => row.cursor,
    });
  }

  /** Every wallet of one snapshot, in no order. After an error, discard what it gave. */
  everyBalance(at?: v.ReadAt): AsyncGenerator<v.WalletBalance, void, undefined> {
    return this.#rows({
      method: calls.audit,
      period: { until: at },
      request: (rest) => ({ at: wire.readAtOf(rest.until), everyBalance: true, seen: this.seen }),
      rows: (part) =>
        part.balances.flatMap(({ currency, wallets, balances }) =>
          balances.map((balance, at) => ({ wallet: wallets[at] as bigint, currency, balance })),
        ),
      count: (part) =>
        part.balances.reduce((sum, run) => sum + run.wallets.length, part.end ? 0 : part.totals.length),
    });
  }

  /** Adds up all wallets in one snapshot, by currency. */
  async audit(at?: v.ReadAt): Promise<v.Snapshot<v.Total>> {
    const pages = pagesOf(this.#cluster, {
      method: calls.audit,
      period: { until: at },
      request: (rest) => ({ at: wire.readAtOf(rest.until), seen: this.seen }),
      rows: (part) => part.totals,
      count: (part) => (part.end ? 0 : part.totals.length),
    });
    for (const values: v.Total[] = []; ;) {
      const page = await pages.next();
      if (page.done) return { timestamp: page.value, values };
      for (const { currency, wallets, balance, openingBalance } of page.value) {
        values.push({ currency, wallets, balance: BigInt(balance), openingBalance: BigInt(openingBalance) });
      }
    }
  }

  #exchange(batches: Batches, item: Item, tries: Tries): Promise<Answer> {
    return retried<Answer>(this.#cluster, tries, (attempt) => batches.add(item, attempt));
  }

  #read<I extends DescMessage, O extends DescMessage>(
    method: Method<I, O>,
    wallet: bigint,
    request: MessageInitShape<I>,
  ): Promise<MessageShape<O>> {
    const encoded = encode(method.input, request);
    return retried<MessageShape<O>>(this.#cluster, new Tries(wallet), (attempt) =>
      sendOnce(method, encoded, attempt),
    );
  }

  async *#rows<I extends DescMessage, O extends DescMessage, Row>(
    read: LongRead<I, O, Row>,
  ): AsyncGenerator<Row, void, undefined> {
    for await (const page of pagesOf(this.#cluster, read)) {
      for (const row of page) yield row;
    }
  }
}
