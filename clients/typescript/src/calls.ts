// The calls that are not batched: those with one reply, and the long answers.

import { setTimeout as sleep } from "node:timers/promises";

import { create, type DescMessage, type DescMethod, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { MessageInitShape, MessageShape } from "@bufbuild/protobuf";

import type { Cluster } from "./cluster.js";
import { MeridianError } from "./errors.js";
import type { End } from "./gen/meridian/v1/ledger_pb.js";
import { broken, type Miss } from "./miss.js";
import { type Node, SILENCE_MS } from "./node.js";
import { anyWallet, Request, Tries, type Try } from "./retry.js";
import type { Period } from "./values.js";

export type Method<I extends DescMessage, O extends DescMessage> = DescMethod & { input: I; output: O };

export function encode<I extends DescMessage>(schema: I, request: MessageInitShape<I>): Uint8Array {
  return toBinary(schema, create(schema, request));
}

/** Sends one try of a call with one reply. */
export function sendOnce<O extends DescMessage>(
  method: Method<DescMessage, O>,
  request: Uint8Array,
  attempt: Try<MessageShape<O>>,
): void {
  const [{ node }, leftMs] = [attempt, attempt.request.deadline - performance.now()];
  let reply: MessageShape<O> | undefined;
  const call = node.call(method.name, request, leftMs, {
    message: (bytes) => (reply = fromBinary(method.output, bytes)),
    end: (miss) => {
      clearTimeout(timer);
      if (reply && !miss) attempt.answer(reply);
      else attempt.miss(miss ?? broken(node.address, "it sent no reply"));
    },
  });
  const timer = setTimeout(() => call.cancel(), Math.max(Math.ceil(leftMs), 0)).unref();
}

export function retried<T>(
  cluster: Cluster,
  tries: Tries,
  send: (attempt: Try<T>) => void,
): Promise<Exclude<T, MeridianError>> {
  return new Promise((resolve, reject) => {
    const settle = (result: T | MeridianError): void =>
      result instanceof MeridianError ? reject(result) : resolve(result as Exclude<T, MeridianError>);
    new Request(cluster, tries, send, settle).start();
  });
}

interface Part {
  timestamp: bigint;
  end?: End;
  stalled: boolean;
}

export interface LongRead<I extends DescMessage, O extends DescMessage, Row> {
  method: Method<I, O>;
  period: Period;
  /** Asks for what is left. */
  request: (rest: Period) => MessageInitShape<I>;
  rows: (part: MessageShape<O>) => Row[];
  /** Without it the rows have no order, so the answer cannot be resumed after the first. */
  cursor?: (row: Row) => string;
  /** How many of the rows that the end counts this part has, if that is not the number of `rows`. */
  count?: (part: MessageShape<O>) => number;
}

/**
 * Follows a long answer to its end marker, over as many tries as it takes, and yields the rows of each part.
 * The first part pins the timestamp, and a new try goes on after the last row. It returns that timestamp.
 */
export async function* pagesOf<I extends DescMessage, O extends DescMessage, Row>(
  cluster: Cluster,
  read: LongRead<I, O, Row>,
): AsyncGenerator<Row[], bigint, undefined> {
  const rest = { ...read.period };
  let [tries, deadline, mayMove] = [new Tries(anyWallet()), performance.now() + cluster.timeoutMs, true];

  async function* tryAt(node: Node, request: Uint8Array): AsyncGenerator<Row[], bigint | Miss, undefined> {
    const parts = new Parts(node, read.method, request);
    try {
      for (let [received, hasBegun] = [0, false]; ; hasBegun = true) {
        const next = await parts.next(deadline);
        if ("miss" in next) {
          // The token was good when the answer began. The next try shows the one that is in use now.
          return hasBegun && mayMove && next.miss.denial ? { ...next.miss, permanent: undefined } : next.miss;
        }
        const [{ timestamp, end, stalled }, rows] = [next.part as unknown as Part, read.rows(next.part)];
        cluster.observe((rest.until = timestamp));
        received += read.count?.(next.part) ?? rows.length;
        if (end && end.rows !== BigInt(received)) {
          mayMove = false;
          return broken(node.address, `it sent ${received} of ${end.rows} rows`);
        }
        const last = rows.at(-1);
        if (last !== undefined) {
          rest.after = read.cursor?.(last) ?? "";
          [tries, mayMove] = [new Tries(tries.wallet), rest.after !== ""];
          if (!mayMove) node.stay(parts.call);
          yield rows;
        }
        if (end) return timestamp;
        if (last !== undefined || (!stalled && tries.earnsTime())) {
          deadline = performance.now() + cluster.timeoutMs;
        }
      }
    } finally {
      parts.call.cancel();
    }
  }

  for (;;) {
    const [node, request] = [cluster.pick(tries), encode(read.method.input, read.request(rest))];
    const limitMs = Math.max(Math.min(tries.grown(SILENCE_MS), deadline - performance.now()), 0);
    const end = (await node.reach(limitMs)) ?? (yield* tryAt(node, request));
    if (typeof end === "bigint") return end;
    const waitMs = tries.failed(node, end);
    if (!mayMove || tries.isRejected || cluster.isClosed || performance.now() + waitMs >= deadline) {
      throw tries.error();
    }
    await sleep(waitMs);
  }
}

/** The parts of one call. It is read only as fast as they are taken. */
class Parts<O extends DescMessage> {
  readonly call;
  readonly #come: MessageShape<O>[] = [];
  #end: Miss | undefined;
  #wake: (() => void) | undefined;

  constructor(node: Node, method: Method<DescMessage, O>, request: Uint8Array) {
    this.call = node.call(method.name, request, undefined, {
      message: (bytes) => {
        if (this.#come.push(fromBinary(method.output, bytes)) > 1) this.call.pause();
        this.#wake?.();
      },
      end: (miss) => {
        this.#end = miss ?? broken(node.address, "the answer has no end");
        this.#wake?.();
      },
    });
  }

  async next(deadline: number): Promise<{ part: MessageShape<O> } | { miss: Miss }> {
    for (;;) {
      const part = this.#come.shift();
      if (part) return { part };
      if (this.#end) return { miss: this.#end };
      const timer = setTimeout(() => this.call.cancel(), Math.max(deadline - performance.now(), 0));
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
        this.call.resume();
      });
      clearTimeout(timer);
    }
  }
}
