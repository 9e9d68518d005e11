// Writes and reads of balances that are made in one turn of the event loop go to a node together.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";

import type { Cluster } from "./cluster.js";
import { reasonOf } from "./decode.js";
import type { CheckedWrite, WireReadAt } from "./encode.js";
import { Conflict, Declined } from "./errors.js";
import * as pb from "./gen/meridian/v1/ledger_pb.js";
import { broken, type Miss, said, SHUN_SILENT_MS } from "./miss.js";
import type { Node } from "./node.js";
import type { Try } from "./retry.js";
import type { Snapshot } from "./values.js";

/** An item weighs about one for each wallet. This keeps a batch well within a node's limits. */
const BATCH_WEIGHT = 4096;
/** How long tries gather for a node that has too many calls. */
const BUSY_LINGER_MS = 200;
const MILLIS_MAX = 2 ** 32 - 1;

export type Item = CheckedWrite | { type: "read"; weight: number; wallets: bigint[]; at: WireReadAt };
/** A confirmed write's is its timestamp. */
export type Answer = bigint | Declined | Conflict | Snapshot<bigint>;

interface Entry {
  item: Item;
  attempt: Try<Answer>;
}

/** Reads and writes must not share one, since a token may be denied only writes. */
export class Batches {
  readonly #queues = new Map<Node, { entries: Entry[]; weight: number }>();

  constructor(private readonly cluster: Cluster) {}

  add(item: Item, attempt: Try<Answer>): void {
    const { node } = attempt;
    let queue = this.#queues.get(node);
    if (!queue) {
      this.#queues.set(node, (queue = { entries: [], weight: 0 }));
      const flush = (): unknown => this.#queues.get(node) === queue && this.#flush(node);
      if (node.room.isBusy) setTimeout(flush, BUSY_LINGER_MS);
      else setImmediate(flush);
    }
    queue.entries.push({ item, attempt });
    if ((queue.weight += item.weight) >= BATCH_WEIGHT) this.#flush(node);
  }

  #flush(node: Node): void {
    const entries = this.#queues.get(node)?.entries.filter((it) => !it.attempt.request.isOver) ?? [];
    this.#queues.delete(node);
    if (entries.length === 0) return;
    const now = performance.now();
    const lastDeadline = entries.reduce((last, it) => Math.max(last, it.attempt.request.deadline), now);
    const waiting: (Entry | undefined)[] = entries;
    const call = node.call("Exchange", encode(entries, now, this.cluster.seen), undefined, {
      message: (bytes) => this.#deliver(node, fromBinary(pb.AnswersSchema, bytes), waiting),
      end: (end = broken(node.address, "it left a request unanswered")) => {
        clearTimeout(timer);
        for (const entry of waiting) entry?.attempt.miss(unanswered(entry.item, end));
      },
    });
    const timer = setTimeout(() => call.cancel(), lastDeadline - now).unref();
  }

  #deliver(node: Node, answers: pb.Answers, waiting: (Entry | undefined)[]): void {
    const take = (tag: bigint): Entry | undefined => {
      const entry = waiting[Number(tag)];
      if (entry) waiting[Number(tag)] = undefined;
      return entry;
    };
    const give = (tag: bigint, timestamp: bigint, answer: Answer): void => {
      this.cluster.observe(timestamp);
      take(tag)?.attempt.answer(answer);
    };
    const { confirmed, declined, conflicts, balances, failed, sick } = answers;
    if (sick) node.shun(SHUN_SILENT_MS);
    confirmed?.tags.forEach((tag, at) => {
      const timestamp = entryOf(confirmed.timestamps, at);
      give(tag, timestamp, timestamp);
    });
    declined?.tags.forEach((tag, at) => {
      const [timestamp, wallet] = [entryOf(declined.timestamps, at), entryOf(declined.wallets, at)];
      give(tag, timestamp, new Declined(wallet, timestamp, reasonOf(declined.reasons[at])));
    });
    for (const tag of conflicts) give(tag, 0n, new Conflict());
    let start = 0;
    balances?.tags.forEach((tag, at) => {
      const [timestamp, item] = [entryOf(balances.timestamps, at), waiting[Number(tag)]?.item];
      const values = balances.balances.slice(start, (start += entryOf(balances.counts, at)));
      if (item?.type !== "read" || values.length !== item.wallets.length)
        throw new Error("a read lacks balances");
      give(tag, timestamp, { timestamp, values });
    });
    for (const { tags, failure } of failed) {
      const miss = said(node.address, failure);
      for (const tag of tags) take(tag)?.attempt.miss(miss);
    }
  }
}

function entryOf<T>(column: T[], at: number): T {
  const entry = column[at];
  if (entry === undefined) throw new Error("its columns differ in length");
  return entry;
}

/**
 * A node ends a call for its token's end only once it has answered all that it took. One of 0.3.0 also ends
 * it, at once, at the first plain transfer of a token that may send none. A trailer speaks for no item.
 */
function unanswered(item: Item, end: Miss): Miss {
  const isRuledOut = end.denial === "token" || (end.denial === "role" && item.type === "transfer");
  return isRuledOut || end.isUnsent ? end : { message: end.message, shunMs: end.shunMs };
}

function encode(entries: Entry[], now: number, seen: bigint): Uint8Array {
  const [transfers, reads] = [create(pb.TransferColumnsSchema), create(pb.ReadColumnsSchema)];
  const batch = create(pb.BatchSchema, { transfers, reads });
  entries.forEach(({ item, attempt }, place) => {
    const tag = BigInt(place);
    const millisLeft = Math.min(Math.max(Math.floor(attempt.request.deadline - now), 1), MILLIS_MAX);
    if (item.type === "operation") {
      const operation = { ...item.operation, seen };
      return batch.operations.push(create(pb.BatchedOperationSchema, { tag, operation, millisLeft }));
    }
    const columns = item.type === "read" ? reads : transfers;
    const row = columns.tags.push(tag) - 1;
    columns.millisLeft.push(millisLeft);
    columns.seen.push(seen);
    if (item.type === "read") {
      reads.walletCounts.push(item.wallets.length);
      reads.wallets.push(...item.wallets);
      reads.atKinds.push(item.at.kind);
      return reads.atNanos.push(item.at.nanos);
    }
    transfers.idHigh.push(item.id.high);
    transfers.idLow.push(item.id.low);
    transfers.owners.push(item.owner);
    transfers.legCounts.push(item.legs.length);
    for (const { wallet, change } of item.legs) {
      transfers.wallets.push(wallet);
      transfers.changes.push(change);
    }
    putSparse(transfers.currencies, row, item.currency);
    putSparse(transfers.references, row, item.reference);
  });
  return toBinary(pb.BatchSchema, batch);
}

/** Such a column may leave out its last empty strings. */
function putSparse(column: string[], row: number, text: string): void {
  if (text === "") return;
  while (column.length < row) column.push("");
  column.push(text);
}
