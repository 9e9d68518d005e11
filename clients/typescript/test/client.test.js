import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import http2 from "node:http2";
import net from "node:net";
import { execPath } from "node:process";
import { test } from "node:test";

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";

import { AnswersSchema, BatchSchema } from "../dist/gen/meridian/v1/ledger_pb.js";
import { Client, Declined, Invalid, Refused, Unknown } from "../dist/index.js";

const legs = [
  { wallet: 2n ** 64n - 1n, change: -(2n ** 63n) + 1n },
  { wallet: 0n, change: 2n ** 63n - 1n },
];

/** A client of a node without keys, which answers each batch as `answer` says. */
async function standIn(t, answer) {
  const [server, batches] = [http2.createServer(), []];
  server.on("stream", async (stream, headers) => {
    stream.on("error", () => {});
    const pieces = [];
    await once(
      stream.on("data", (piece) => pieces.push(piece)),
      "end",
    );
    let reply = new Uint8Array();
    if (headers[":path"].endsWith("/Exchange")) {
      batches.push(fromBinary(BatchSchema, Buffer.concat(pieces).subarray(5)));
      reply = toBinary(AnswersSchema, create(AnswersSchema, await answer(batches.at(-1))));
    }
    stream.respond({ ":status": 200 }, { waitForTrailers: true });
    stream.on("wantTrailers", () => stream.sendTrailers({ "grpc-status": "0" }));
    const prefix = Buffer.alloc(5);
    prefix.writeUInt32BE(reply.length, 1);
    stream.end(Buffer.concat([prefix, reply]));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ addresses: [`127.0.0.1:${server.address().port}`], timeoutMs: 60_000 });
  t.after(() => {
    client.close();
    server.close();
  });
  return { client, batches };
}

const confirmAll = ({ transfers: { tags } }) => ({ confirmed: { tags, timestamps: tags.map(() => 7n) } });

test("a bad operation fails alone, and the others share a batch with all their bits", async (t) => {
  const { client, batches } = await standIn(t, confirmAll);
  await client.transfer({ id: 1n, legs });
  const bad = [
    { id: 1, legs },
    { id: "1", legs },
    { id: 2n ** 128n, legs },
    { id: 1n, legs: [{ wallet: 1n, change: 19.99 * 100 }] },
    { id: 1n, legs: [{ wallet: -1n, change: 1n }] },
    { id: 1n, legs: [{ wallet: 1n, change: 2n ** 63n }] },
    { id: 1n, legs, reference: "é".repeat(71) },
    { id: 1n, legs, reference: "\ud800" },
    { id: 1n, legs, validUntil: Date.now() },
    { id: 1n, legs, expiresAfterNanos: 1n },
    { id: 1n, legs, kind: "hold" },
    { id: 1n, legs, kind: "Hold", expiresAt: 1n },
    { id: 1n, kind: "amendment", wallet: 1n, status: "toString" },
    { id: 1n, legs, valid_until: 1n },
    { id: 1n, legs, refund: { owner: 1n, id: 1n } },
    { id: 1n, legs, privileged: "true" },
    { id: 1n, legs, metadata: ["a"] },
    { id: 1n, legs: legs.map((leg) => ({ ...leg, curency: "EUR" })) },
    { id: 1n, kind: "capture", hold: { owner: 1n, id: 1n }, keep_rest: true },
    { id: 1n, kind: "capture", hold: { owner: 1n, id: 1n }, keepRest: 1 },
    { id: 1n, kind: "void", hold: { owner: 1n, id: 1n }, legs },
    null,
  ];
  const uuid = "FFFFFFFF-ffff-ffff-0000-00000000002a";
  const good = [
    { id: uuid, legs },
    { id: 3n, legs, reference: "😀", currency: "EUR" },
  ];
  const results = await client.applyMany([good[0], ...bad, good[1]]);
  assert.deepEqual([results.shift(), results.pop()], [7n, 7n]);
  results.forEach((result, at) => assert.ok(result instanceof Invalid, `${at}: ${result}`));

  const { idHigh, idLow, owners, wallets, changes, references, currencies, seen } = batches[1].transfers;
  assert.deepEqual(
    [idHigh, idLow],
    [
      [2n ** 64n - 1n, 0n],
      [42n, 3n],
    ],
  );
  assert.deepEqual(
    [owners, seen],
    [
      [legs[0].wallet, legs[0].wallet],
      [7n, 7n],
    ],
  );
  assert.deepEqual(
    wallets.map((wallet, at) => ({ wallet, change: changes[at] })),
    [...legs, ...legs],
  );
  assert.deepEqual(
    [references, currencies],
    [
      ["", "😀"],
      ["", "EUR"],
    ],
  );
});

test("a retry sends what was first given, whatever the caller has changed since", async (t) => {
  const transfer = { id: 1n, legs: legs.map((leg) => ({ ...leg })) };
  const { client, batches } = await standIn(t, (batch) => {
    transfer.legs[0].change = 0n;
    const failed = [{ tags: [0n], failure: { class: { case: "unknown", value: {} } } }];
    return batches.length === 1 ? { failed } : confirmAll(batch);
  });
  assert.equal(await client.transfer(transfer), 7n);
  assert.deepEqual(batches[1].transfers.changes, batches[0].transfers.changes);
});

test("a decline is thrown, even for wallet 0", async (t) => {
  const declined = { tags: [0n], timestamps: [7n], wallets: [0n], reasons: [8] };
  const { client } = await standIn(t, () => ({ declined }));
  await assert.rejects(client.transfer({ id: 1n, legs }), new Declined(0n, 7n, "not-empty"));
});

test("closing leaves what was sent unknown, and refuses the rest", async (t) => {
  const { client } = await standIn(t, () => new Promise(() => client.close()));
  await assert.rejects(client.transfer({ id: 1n, legs }), Unknown);
  await assert.rejects(client.transfer({ id: 2n, legs }), Refused);
});

test("a request keeps the process alive, and an idle client does not", async (t) => {
  const dead = net.createServer((socket) => socket.destroy());
  await once(dead.listen(0, "127.0.0.1"), "listening");
  t.after(() => dead.close());
  const program = `
    import { Client } from "${import.meta.resolve("../dist/index.js")}";
    const client = new Client({ addresses: ["127.0.0.1:${dead.address().port}"], timeoutMs: 500 });
    console.log(await client.now().catch((error) => error.name));`;
  const said = execFileSync(execPath, ["--input-type=module", "--eval", program], { timeout: 60_000 });
  assert.equal(String(said), "Refused\n");
});

test("options that cannot work are refused at once", () => {
  const addresses = ["localhost:7500"];
  assert.throws(() => new Client({ addresses: ["https://localhost:7500"] }), /HOST:PORT/);
  assert.throws(() => new Client({ addresses, ca: "secrets/ca.pem", token: "t" }), /contents of/);
  assert.throws(() => new Client({ addresses, timeoutMs: Infinity }), RangeError);
});

test("a misspelt field of an opening, a read or the options is an error, and so is a number as text", async (t) => {
  const { client } = await standIn(t, confirmAll);
  await assert.rejects(client.openWallets(1n, 2n, { currency: "EUR", opening_balance: 5n }), Invalid);
  await assert.rejects(client.openNamed(["a"], { currency: "EUR", overdraft_limit: 5n }), Invalid);
  assert.throws(() => client.statement(1n, { with_references: true }), Invalid);
  assert.throws(() => client.journal({ after_cursor: "c" }), Invalid);
  assert.throws(() => client.feed({ cursor: "c" }), Invalid);
  assert.throws(() => client.feed({ partition: { index: 0, of: 2 } }), Invalid);
  for (const option of [{ timeoutMs: "5000" }, { timeout: 5000 }, { region: "1" }]) {
    assert.throws(() => new Client({ addresses: ["127.0.0.1:1"], ...option }), TypeError);
  }
});

test("a capture without legs takes no currency, since nothing would check it", async (t) => {
  const { client } = await standIn(t, confirmAll);
  const capture = { kind: "capture", id: 2n, hold: { owner: 1n, id: 1n }, currency: "USD" };
  await assert.rejects(client.apply(capture), /needs `legs`/);
});
