// Which node to ask. Any is right, so this is only thrift.

import { setTimeout as sleep } from "node:timers/promises";

import type { Members, RoutesReply } from "./gen/meridian/v1/ledger_pb.js";
import type { Credentials } from "./link.js";
import { Node } from "./node.js";
import { Budget, PATIENCE_MS, type Tries } from "./retry.js";

const TRIES_IN_REGION = 2;
const TRIES_BEFORE_SEED = 2;
/** Short enough for an idle client to hear of a new node before the last old one is stopped. */
const POLL_GAP_MS = 5000;

/** Until it has heard of the members, it takes the seeds for a cluster of one group. */
export class Cluster {
  readonly budget = new Budget();
  /** The highest timestamp in any answer. */
  seen = 0n;
  routesAskedAt = 0;
  isClosed = false;
  #members: Members | undefined;
  /** They are only ever added. */
  readonly #nodes: Node[] = [];
  #active: Node[] = [];
  /** Those that are no member's address may be load balancers, and the only way in. */
  #seeds: Node[];
  /** The nodes that are still at the address of a seed. */
  readonly #given = new Set<Node>();
  readonly #leaders = new Map<number, { node: Node; term: bigint }>();

  constructor(
    addresses: readonly string[],
    readonly credentials: Credentials | undefined,
    readonly timeoutMs: number,
    private readonly home: number | undefined,
  ) {
    this.#seeds = addresses.map((address) => new Node(address, this));
    void this.#poll();
  }

  close(): void {
    this.isClosed = true;
    for (const node of [...this.#nodes, ...this.#seeds]) node.close();
  }

  observe(timestamp: bigint): void {
    if (timestamp > this.seen) this.seen = timestamp;
  }

  get nextEpoch(): number {
    return this.#members ? this.#members.epoch + 1 : 0;
  }

  /** Whether a certificate is of a retired node that was not dialled. Its key may be a thief's. */
  namesOtherRetired(names: string[], dialled: Node): boolean {
    return (this.#members?.nodes ?? []).some(
      (it, place) => it.retired && this.#nodes[place] !== dialled && names.includes(`node-${place}.meridian`),
    );
  }

  learn({ members, groups, leaders, terms }: RoutesReply): void {
    if (members) this.#follow(members);
    groups.forEach((group, at) => {
      const [node, term] = [this.#nodes[leaders[at] ?? -1], terms[at] ?? 0n];
      if (node && term >= (this.#leaders.get(group)?.term ?? 0n)) this.#leaders.set(group, { node, term });
    });
  }

  #follow(members: Members): void {
    const known = this.#members;
    const isSound = members.regions > 0 && members.groups > 0 && members.nodes.some((it) => !it.retired);
    if (!isSound || (known && (members.clusterId !== known.clusterId || members.epoch <= known.epoch)))
      return;
    for (const { address, region } of members.nodes.slice(this.#nodes.length)) {
      const node = this.#seeds.find((seed) => seed.address === address) ?? new Node(address, this);
      if (this.#seeds.includes(node)) this.#given.add(node);
      this.#seeds = this.#seeds.filter((seed) => seed !== node);
      this.#nodes.push(node);
      node.region = region;
    }
    for (const [place, node] of this.#nodes.entries()) {
      const address = members.nodes[place]?.address ?? node.address;
      if (address !== node.address && this.#given.delete(node))
        this.#seeds.push(new Node(node.address, this));
      node.address = address;
    }
    this.#members = members;
    this.#active = this.#nodes.filter((_, place) => members.nodes[place]?.retired === false);
    this.#leaders.clear();
  }

  /**
   * The leader, a node of its home region, or anyone. A read prefers the caller's region. Nodes that were
   * tried go last, and before them their region once it has failed twice, since it may be cut off.
   */
  pick(tries: Tries): Node {
    const group = this.#members ? groupOf(this.#members, tries.wallet) : 0;
    const leader = this.#leaders.get(group)?.node;
    const nearby = tries.writes ? undefined : this.home;
    if (leader && tries.failures === 0 && !leader.isShunned && (nearby ?? leader.region) === leader.region) {
      return leader;
    }
    // A seed may be the only way in.
    const prefersSeed = tries.tried.length >= TRIES_BEFORE_SEED;
    // The lowest cost wins. Each entry counts for more than all that follow it.
    const costOf = (node: Node): number[] =>
      [
        node.isShunned,
        tries.tried.filter((it) => it === node).length,
        (node.region === undefined) !== prefersSeed,
        Math.floor(tries.tried.filter((it) => it.region === node.region).length / TRIES_IN_REGION),
        nearby !== undefined && node.region !== nearby,
        node !== leader,
        node.region !== group % (this.#members?.regions ?? 1),
      ].map(Number);
    const start = group % Math.max(this.#active.length, 1);
    const nodes = [...this.#active.slice(start), ...this.#active.slice(0, start), ...this.#seeds];
    const costs = nodes.map((node) => ({ node, cost: costOf(node) }));
    return costs.reduce((best, next) => (isLess(next.cost, best.cost) ? next : best)).node;
  }

  /** Asks some node for changes now and then. */
  async #poll(): Promise<void> {
    let turn = Math.floor(Math.random() * 2 ** 16);
    while (!this.isClosed) {
      await sleep(POLL_GAP_MS, undefined, { ref: false });
      const nodes = this.isClosed ? [] : [...this.#active, ...this.#seeds];
      for (let left = nodes.length; left > 0; left--, turn++) {
        const node = nodes[turn % nodes.length];
        if (node && !(await node.reach(PATIENCE_MS, false)) && !(await node.askRoutes(PATIENCE_MS))) {
          // One that is sick may be cut off, and would then never tell of a change.
          turn += Number(node.isShunned);
          break;
        }
      }
    }
  }
}

function isLess(one: number[], other: number[]): boolean {
  const at = one.findIndex((entry, at) => entry !== other[at]);
  return (one[at] ?? 0) < (other[at] ?? 0);
}

/** The same function as in the nodes. */
function groupOf({ regions, shards, groups }: Members, wallet: bigint): number {
  let mixed = BigInt.asUintN(64, (wallet ^ (wallet >> 30n)) * 0xbf58476d1ce4e5b9n);
  mixed = BigInt.asUintN(64, (mixed ^ (mixed >> 27n)) * 0x94d049bb133111ebn);
  const high = Number((mixed ^ (mixed >> 31n)) >> 32n);
  const region = regions === 1 ? 0 : Number(wallet % BigInt(regions));
  const inRegion = Math.ceil((shards - region) / regions);
  return (region + regions * Math.floor((high * inRegion) / 2 ** 32)) % groups;
}
