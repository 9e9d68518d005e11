// One node of the cluster: its connection, and whether it still answers.

import { setImmediate as afterIo, setTimeout as sleep } from "node:timers/promises";

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";

import type { Cluster } from "./cluster.js";
import { RoutesReplySchema, RoutesRequestSchema } from "./gen/meridian/v1/ledger_pb.js";
import { type Call, Link, type Listener, type Peer } from "./link.js";
import { broken, late, type Miss, SHUN_SILENT_MS, unsent } from "./miss.js";
import { Room } from "./room.js";

/** How long a node may leave a probe or a new connection unanswered. */
export const SILENCE_MS = 300;
const PROBE_GAP_MS = 100;
const ROUTES_GAP_MS = 500;
const REDIAL_GAP_MS = 100;
const CONNECTING_MS_MAX = 10_000;
const ROUND_TRIP_MS_MAX = 500;
/** A younger connection is kept, since the failure may be of the one before it. */
const SEED_STAY_MS = 500;

/** It connects when it is first needed. */
export class Node implements Peer {
  readonly room = new Room();
  region: number | undefined;
  #link: Link | undefined;
  /** Links that have been replaced, but may still carry long reads. */
  #retired: Link[] = [];
  /** The first call on the link has been answered. */
  #isGreeted = false;
  #greeting: Promise<Miss | undefined> | undefined;
  #shunnedUntil = 0;
  #heardAt = 0;
  #greetedAt = 0;
  #roundTripMs = 0;
  /** The calls that another node could take over. */
  readonly #watched = new Set<Call>();
  #isWatching = false;

  constructor(
    /** The next link goes there. */
    public address: string,
    private readonly cluster: Cluster,
  ) {}

  get isShunned(): boolean {
    return this.#shunnedUntil > 0 && performance.now() < this.#shunnedUntil;
  }

  /** Only then is a try sent, so that a dead node leaves no doubt. */
  get isReached(): boolean {
    return this.#isGreeted && this.#link?.isOpen === true;
  }

  shun(ms: number): void {
    this.#shunnedUntil = performance.now() + ms;
  }

  /** A seed may be a balancer, which would give a new connection to another node. */
  blame(ms: number): void {
    this.shun(ms);
    const hasStayed = performance.now() - this.#greetedAt > SEED_STAY_MS;
    if (this.region === undefined && this.isReached && hasStayed) this.#dropLink();
  }

  heard(isSick: boolean): void {
    this.#heardAt = performance.now();
    if (isSick) this.shun(SHUN_SILENT_MS);
  }

  distrusts(names: string[]): boolean {
    return this.cluster.namesOtherRetired(names, this);
  }

  close(): void {
    for (const link of [this.#link, ...this.#retired]) link?.close();
  }

  /** If it gives up, the greeting goes on, so a node that is merely far away serves a later try. */
  reach(limitMs: number, keepsAlive = true): Promise<Miss | undefined> {
    if (this.isReached) return Promise.resolve(undefined);
    const greeting = (this.#greeting ??= this.#greet());
    return new Promise((resolve) => {
      const timer = setTimeout(() => resolve(unsent(late(this.address, SHUN_SILENT_MS))), limitMs);
      if (!keepsAlive) timer.unref();
      void greeting.then(resolve).finally(() => clearTimeout(timer));
    });
  }

  async #greet(): Promise<Miss | undefined> {
    const began = performance.now();
    if (!this.#link?.isOpen && !this.cluster.isClosed) {
      [this.#link, this.#isGreeted] = [new Link(this, this.cluster.credentials), false];
    }
    const miss = await this.askRoutes(CONNECTING_MS_MAX);
    const took = performance.now() - began;
    this.#greetedAt = began + took;
    // Connecting takes about three round trips.
    [this.#roundTripMs, this.#isGreeted] = [Math.min(took / 3, ROUND_TRIP_MS_MAX), !miss];
    if (took >= CONNECTING_MS_MAX / 2 && miss) this.#dropLink();
    if (miss?.shunMs) setTimeout(() => (this.#greeting = undefined), REDIAL_GAP_MS).unref();
    else this.#greeting = undefined;
    return miss && unsent(miss);
  }

  /** A firewall may have forgotten the connection. */
  #dropLink(): void {
    this.#link?.retire();
    this.#retired = [...this.#retired, this.#link].filter((it): it is Link => it?.isOpen === true);
    [this.#link, this.#isGreeted] = [undefined, false];
  }

  askRoutes(limitMs: number): Promise<Miss | undefined> {
    this.cluster.routesAskedAt = performance.now();
    const request = create(RoutesRequestSchema, { membersFromEpoch: this.cluster.nextEpoch });
    return new Promise((resolve) => {
      const call = this.#send("Routes", toBinary(RoutesRequestSchema, request), undefined, {
        message: (bytes) => {
          const routes = fromBinary(RoutesReplySchema, bytes);
          this.cluster.learn(routes);
          this.heard(routes.sick);
        },
        end: (miss) => {
          clearTimeout(timer);
          resolve(miss);
        },
      });
      const timer = setTimeout(() => call.cancel(), limitMs).unref();
    });
  }

  #send(method: string, request: Uint8Array, timeoutMs: number | undefined, listener: Listener): Call {
    if (this.#link) return this.#link.call(method, request, timeoutMs, listener);
    queueMicrotask(() => listener.end(unsent(broken(this.address, "it is not connected"))));
    return { cancel() {}, pause() {}, resume() {} };
  }

  /** The call is cancelled if the node falls silent, unless it is told to {@link stay}. */
  call(method: string, request: Uint8Array, timeoutMs: number | undefined, listener: Listener): Call {
    const call = this.#send(method, request, timeoutMs, {
      message: (bytes) => listener.message(bytes),
      end: (miss) => {
        this.#watched.delete(call);
        listener.end(miss);
      },
    });
    this.#watched.add(call);
    if (!this.#isWatching) void this.#watch();
    return call;
  }

  stay(call: Call): void {
    this.#watched.delete(call);
  }

  /**
   * A paused or cut-off node just goes quiet, and so does a healthy one whose shards are electing. So one
   * that owes answers and says nothing is asked for its routes, which it answers from memory.
   */
  async #watch(): Promise<void> {
    this.#isWatching = true;
    while (this.#watched.size > 0) {
      await sleep(PROBE_GAP_MS, undefined, { ref: false });
      const [now, limitMs, link] = [performance.now(), SILENCE_MS + 2 * this.#roundTripMs, this.#link];
      // An overloaded node is slow, and probes would only add to its load.
      if (this.room.isBusy || this.room.isFull) continue;
      const isQuiet = this.#watched.size > 0 && now - this.#heardAt > PROBE_GAP_MS;
      if (!isQuiet && now - this.cluster.routesAskedAt < ROUTES_GAP_MS) continue;
      if (!(await this.askRoutes(limitMs))) continue;
      // If it is this process that was busy, the node's answers are waiting in the socket.
      await afterIo();
      if (link === this.#link && this.isReached && performance.now() - this.#heardAt >= limitMs) {
        this.shun(SHUN_SILENT_MS);
        this.#dropLink();
        for (const call of [...this.#watched]) call.cancel();
      }
    }
    this.#isWatching = false;
  }
}
