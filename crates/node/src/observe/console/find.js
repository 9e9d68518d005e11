// Finds a payment or a wallet through the API's reads, with the visitor's own token.
// Text only ever enters the page as text nodes, so nothing that a payer writes can become markup.
// Wallets, amounts and timestamps stay strings, since a number would round them.
"use strict";

const STATEMENT_LINES = 20;
const NAMES_PER_CALL = 500;
const asked = new URLSearchParams(location.search);
/** By wallet, for those that the page mentions. */
const names = new Map();

// The API.

/** Gives null for what is invalid, such as a wallet that does not exist. */
async function get(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => value != null);
  // With the origin, since a page whose own URL has the token cannot fetch a relative one.
  const response = await fetch(`${location.origin}/v1/${path}?${new URLSearchParams(given)}`);
  const answer = await response.json();
  if (response.ok) return answer;
  if (answer.status === "invalid") return null;
  throw new Error(`${answer.status}: ${answer.error}`);
}

async function learnNames(wallets) {
  const unknown = [...new Set(wallets)].filter((wallet) => wallet != null && !names.has(wallet));
  for (let at = 0; at < unknown.length; at += NAMES_PER_CALL) {
    const named = await get("resolve", { wallets: unknown.slice(at, at + NAMES_PER_CALL).join() });
    for (const it of named.wallets) names.set(it.wallet, it);
  }
}

/** The wallet that has this name, with or without an @, if any. */
async function walletNamed(word) {
  const named = word.includes(",") ? null : await get("resolve", { names: word.replace(/^@/, "") });
  return named?.wallets[0]?.wallet;
}

// Elements.

function html(tag, attributes, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return node;
}
const link = (query, text) => html("a", { href: `/find?${new URLSearchParams(query)}` }, text);
const note = (...text) => html("p", { class: "note" }, text);
const amount = (digits) => BigInt(digits).toLocaleString("en");
const time = (nanos) =>
  `${new Date(Number(BigInt(nanos) / 1_000_000n)).toISOString().slice(0, 19).replace("T", " ")}.${nanos.slice(-9)}`;
const walletLink = (wallet) => link({ wallet }, names.has(wallet) ? `@${names.get(wallet).name}` : wallet);
const operationLink = ({ owner, id, uuid }) => link({ owner, id }, uuid ?? id);

/** Leaves out the rows that have no value. */
const facts = (...rows) =>
  html("dl", {}, rows.filter((row) => row[1]).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]));

/** A heading that begins with # is that of amounts. */
function table(headings, rows) {
  const style = (at) => (headings[at].startsWith("#") ? { class: "amount" } : {});
  const head = headings.map((heading, at) => html("th", style(at), heading.replace("#", "")));
  const body = rows.map((row) => html("tr", {}, row.map((cell, at) => html("td", style(at), cell))));
  return html("table", {}, html("tr", {}, head), body);
}

// Payments.

const originalOf = (request) =>
  request?.capture?.hold ?? request?.void?.hold ?? request?.hold?.replaces ?? request?.transfer?.refunds;

function walletsIn({ transfer, operation }) {
  return [transfer.owner, originalOf(operation?.request)?.owner, ...transfer.legs.map((leg) => leg.wallet)];
}

function operationCard({ transfer, outcome, operation, remainder }) {
  const [request, isConfirmed] = [operation?.request, outcome.status === "confirmed"];
  const original = originalOf(request);
  const kind = ["hold", "capture", "void", "amendment"].find((it) => request?.[it]) ?? (original ? "refund" : "transfer");
  const heldChange = (step) => ({ reserve: step?.amount, replace: step?.amount, release: `-${step?.amount}` })[step?.action];
  const legs = transfer.legs.map(({ wallet, change }, at) => {
    const [step, left] = [operation?.steps[at], remainder?.legs.find((it) => it.wallet === wallet)?.left];
    const amounts = [change, heldChange(step), left].map((it) => it && amount(it));
    return [walletLink(wallet), step?.currency ?? transfer.currency, ...amounts];
  });
  return html(
    "section",
    {},
    html("h2", {}, `${kind} `, operationLink(transfer), " ", html("span", { class: isConfirmed ? "good" : "bad" }, outcome.status)),
    facts(
      ["time", time(outcome.timestamp)],
      ["declined for", !isConfirmed && [`${outcome.reason}, on `, walletLink(outcome.declined_wallet)]],
      ["owner", walletLink(transfer.owner)],
      [{ refund: "refunds", hold: "replaces" }[kind] ?? "of the hold", original && operationLink(original)],
      ["state", remainder?.hold_state],
      ["reference", transfer.reference],
      ...transfer.keys.map((key) => ["key", link({ key }, key)]),
    ),
    Object.keys(transfer.metadata).length > 0 && [
      html("h3", {}, "Metadata"),
      facts(...Object.entries(transfer.metadata).map(([name, value]) => [name, value || " "])),
    ],
    html("h3", {}, isConfirmed ? "Legs" : "Legs, which were not posted"),
    table(["wallet", "currency", "#change", "#held", `#left to ${kind === "hold" ? "capture" : "refund"}`], legs),
  );
}

async function byIdentity(owner, id) {
  const path = `wallets/${encodeURIComponent(owner)}/operations/${encodeURIComponent(id)}`;
  const found = await get(path, { with_remainder: true });
  if (found?.state === "pending") return [html("section", {}, "That operation is under way. Try again in a moment.")];
  if (!found?.transfer) return [];
  await learnNames(walletsIn(found));
  return [operationCard(found)];
}

async function byKey(key) {
  const after = ["timestamp", "owner", "id"].map((part) => [`after.${part}`, asked.get(`after.${part}`)]);
  const page = await get("find", { key, at: asked.get("at"), ...Object.fromEntries(after) });
  if (!page) return [];
  await learnNames(page.found.flatMap(walletsIn));
  const { timestamp, owner, id } = page.next ?? {};
  const next = { key, at: page.timestamp, "after.timestamp": timestamp, "after.owner": owner, "after.id": id };
  return [...page.found.map(operationCard), ...(page.next ? [html("p", {}, link(next, "Later operations"))] : [])];
}

// Wallets.

function statementTable(lines) {
  const row = ({ position, change, balance_after, reference, details }) => [
    time(position.timestamp),
    details?.kind,
    operationLink(position),
    details?.counterparty && walletLink(details.counterparty),
    reference,
    Number(details?.held_change) ? amount(details.held_change) : "",
    amount(change),
    amount(balance_after),
  ];
  const headings = ["time", "kind", "id", "counterparty", "reference", "#held", "#change", "#balance"];
  return lines.length > 0 ? table(headings, lines.map(row)) : note("It has no lines.");
}

async function byWallet(wallet) {
  const snapshot = await get("wallets", { wallets: wallet });
  if (!snapshot) return [];
  const [state, at, path] = [snapshot.wallets[0], snapshot.timestamp, `wallets/${encodeURIComponent(wallet)}`];
  const page = { newest_first: true, limit: STATEMENT_LINES + 1, with_references: true };
  const [statement, holds] = await Promise.all([
    get(`${path}/statement`, { ...page, until: at, before_cursor: asked.get("before") }),
    get(`${path}/holds`, { at }),
  ]);
  if (!statement) throw new Error("That page of the statement is not this cluster's.");
  const lines = statement.lines.slice(0, STATEMENT_LINES);
  await learnNames([wallet, ...holds.holds.map((it) => it.hold.owner), ...lines.map((it) => it.details?.counterparty)]);
  const named = names.get(wallet);
  const holdRow = (it) => [operationLink(it.hold), walletLink(it.hold.owner), time(it.expires_at), amount(it.amount)];
  const card = html(
    "section",
    {},
    html("h2", {}, "wallet ", walletLink(wallet)),
    facts(
      ["number", named && wallet],
      ["class", named?.class],
      ["status", state.status],
      ["balance", `${amount(state.posted)} ${state.currency}`],
      ["held", amount(state.held)],
      ["overdraft limit", amount(state.overdraft_limit)],
      ["as of", time(at)],
    ),
    html("h3", {}, "Open holds"),
    holds.holds.length > 0 ? table(["id", "owner", "expires", "#amount"], holds.holds.map(holdRow)) : !holds.next && note("It has none."),
    holds.next && note("It may have more, which `meridian wallet holds` lists."),
    html("h3", {}, "Statement"),
    statementTable(lines),
    statement.lines.length > lines.length && note(link({ wallet, before: lines.at(-1).cursor }, "Older lines")),
  );
  return [card];
}

// What was typed may be a key, a wallet or an identity, so each is tried.

function searchesFor(text) {
  // Digits may be one wallet's number, and another's name.
  const byWord = (word, search) => [
    walletNamed(word).then((wallet) => (wallet ? search(wallet) : [])),
    ...(/^\d+$/.test(word) ? [search(word)] : []),
  ];
  const [, owner, id] = text.match(/^(.+):(\d+|[\da-f]{8}(?:-[\da-f]{4}){3}-[\da-f]{12})$/i) ?? [];
  return [...byWord(text, byWallet), byKey(text), ...(id ? byWord(owner, (it) => byIdentity(it, id)) : [])];
}

function searches() {
  if (asked.has("wallet")) return [byWallet(asked.get("wallet"))];
  if (asked.has("key")) return [byKey(asked.get("key"))];
  if (asked.has("owner") && asked.has("id")) return [byIdentity(asked.get("owner"), asked.get("id"))];
  const text = asked.get("q")?.trim();
  return text ? searchesFor(text) : [];
}

async function main() {
  document.querySelector("input").value = asked.get("q") ?? asked.get("key") ?? "";
  const [found, underWay] = [document.getElementById("found"), searches()];
  if (underWay.length === 0) return;
  found.replaceChildren(note("Searching…"));
  const failed = (error) => [html("section", { class: "bad" }, `The search is incomplete. ${error.message}`)];
  const cards = (await Promise.all(underWay.map((it) => it.catch(failed)))).flat();
  const nothing = html("section", {}, "Nothing was found.", note("An id needs its owner in front, as in 7:1234 or @ada:1234."));
  found.replaceChildren(...(cards.length > 0 ? cards : [nothing]));
}

main();
