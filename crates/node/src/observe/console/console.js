// Polls /overview.json once a second, keeps two minutes of it, and redraws the page.
// Text only ever enters the page as text nodes, so nothing that a node says can become markup.
"use strict";

const WINDOW_MS = 120_000;
const WIDTH = 620;
const NODE_COLOURS = ["blue", "teal", "violet", "slate", "warn"];
const samples = [];

// Elements and numbers.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.flat(Infinity).filter((child) => child != null));
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const show = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());

const sum = (values) => values.reduce((total, value) => total + value, 0);
const digits = (value) => String(Number(value.toPrecision(3)));
const whole = (value) => (value == null ? "–" : Math.round(value).toLocaleString("en"));
const count = (value) =>
  value >= 1e6 ? `${digits(value / 1e6)}M` : value >= 1e3 ? `${digits(value / 1e3)}k` : digits(value);

function time(us) {
  if (us == null) return "–";
  const size = Math.abs(us);
  return size >= 1e6 ? `${digits(us / 1e6)} s` : size >= 1e3 ? `${digits(us / 1e3)} ms` : `${digits(us)} µs`;
}

/** The least of 1, 2, 4 or 8 times a power of ten that is at least `value`: its quarters are round. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 8, 10].find((step) => step * power >= value);
}

// From running totals to rates.

function quantile(counts, bounds, q) {
  let rank = q * sum(counts);
  if (rank === 0) return null;
  for (const [bucket, bound] of bounds.entries()) {
    const low = bounds[bucket - 1] ?? 0;
    if (rank <= counts[bucket]) return low + ((bound - low) * rank) / counts[bucket];
    rank -= counts[bucket];
  }
  return bounds.at(-1);
}

/** Whether any of the totals, however nested, is below what it was. */
const hasFallen = (now, before) =>
  now instanceof Object ? Object.keys(now).some((key) => hasFallen(now[key], before?.[key])) : now < before;

function measure(now, before) {
  const seconds = (now.at_ms - before.at_ms) / 1e3;
  const earlier = new Map(before.nodes.map((node) => [node.name, node]));
  // A node that has restarted counts from zero again, so it sits this sample out. In a container it keeps its pid.
  const goesOn = (node, old) =>
    node.pid && node.pid === old?.pid && !hasFallen([node.totals, node.latency], [old.totals, old.latency]);
  const steady = now.nodes.filter((node) => goesOn(node, earlier.get(node.name)));
  const rateOf = (node, key) => (node.totals[key] - earlier.get(node.name).totals[key]) / seconds;
  const rate = (key) => sum(steady.map((node) => rateOf(node, key)));
  const p99 = (kind) => {
    const gained = (node, bucket) => node.latency[kind][bucket] - earlier.get(node.name).latency[kind][bucket];
    const counts = [...now.latency_bounds_us, Infinity].map((_, bucket) => sum(steady.map((node) => gained(node, bucket))));
    return quantile(counts, now.latency_bounds_us, 0.99);
  };
  const decided = rate("confirmed") + rate("declined");
  const mean = (key) => (decided > 0 ? rate(key) / decided / 1e3 : null);
  return {
    confirmed: rate("confirmed"), declined: rate("declined"), reads: rate("reads"), refused: rate("refused"),
    transferP99: p99("transfer"), readP99: p99("read"),
    transferMean: mean("transfer_nanos"), commitWait: mean("commit_wait_nanos"),
    cores: new Map(steady.map((node) => [node.name, rateOf(node, "cpu_seconds")])),
  };
}

// Charts over time. A series is {name, colour, value(sample), area?, base?(sample)}.

function legend(series) {
  const key = ({ name, colour, area }) => html("span", {}, html("i", { class: `${colour} ${area ? "area" : ""}` }), name);
  return html("div", { class: "legend" }, series.map(key));
}

/** The unbroken stretches of samples that have a value. */
function stretches(value) {
  const runs = [[]];
  for (const sample of samples) value(sample) == null ? runs.push([]) : runs.at(-1).push(sample);
  return runs.filter((run) => run.length > 0);
}

function chart({ series, ticks, height01, format, limit }) {
  const [left, right, top, bottom] = [54, WIDTH - 14, 10, 170];
  const end = samples.at(-1).at;
  const span = end - samples[0].at > WINDOW_MS / 2 ? WINDOW_MS : WINDOW_MS / 2;
  const x = (at) => right - ((end - at) / span) * (right - left);
  const y = (value) => bottom - Math.min(1, Math.max(0, height01(value))) * (bottom - top);
  const rule = (value, style) => svg("line", { x1: left, x2: right, y1: y(value), y2: y(value), class: style });
  const path = ({ colour, value, area, base = () => 0 }) => stretches(value).map((run) => {
    const points = (of) => run.map((sample) => `${x(sample.at).toFixed(1)},${y(of(sample)).toFixed(1)}`);
    const d = area ? `M${[...points(value), ...points(base).reverse()].join("L")}Z` : `M${points(value).join("L")}h0`;
    return svg("path", { d, class: `${colour} ${area ? "area" : "line"}` });
  });
  return svg("svg", { viewBox: `0 0 ${WIDTH} ${bottom + 20}`, role: "img" },
    ticks.map((tick) => [rule(tick, "grid"), svg("text", { x: left - 8, y: y(tick) + 4, "text-anchor": "end" }, tick ? format(tick) : "0")]),
    [0, 1, 2, 3, 4].map((quarter) => svg("text", { x: x(end - (quarter * span) / 4), y: bottom + 16, "text-anchor": "middle" },
      quarter ? `−${(quarter * span) / 4e3} s` : "now")),
    limit && [rule(limit, "limit bad"), svg("text", { x: right, y: y(limit) - 5, "text-anchor": "end", class: "own bad" }, `limit ${format(limit)}`)],
    series.map(path));
}

function linearChart(series, format, least) {
  const most = roundUp(Math.max(least, ...series.flatMap(({ value }) => samples.map((sample) => value(sample) ?? 0))));
  const ticks = [0, 1, 2, 3, 4].map((quarter) => (quarter * most) / 4);
  return [chart({ series, ticks, format, height01: (value) => value / most }), legend(series)];
}

// The panels.

function drawFigures(overview, rates) {
  const bounds = overview.nodes.map((node) => node.error_bound_us).filter((bound) => bound != null);
  const share = rates?.transferMean ? `${Math.round((100 * rates.commitWait) / rates.transferMean)}%` : "–";
  const figures = [
    ["confirmed a second", whole(rates?.confirmed)], ["reads a second", whole(rates?.reads)],
    ["transfer p99", time(rates?.transferP99)], ["read p99", time(rates?.readP99)],
    ["of a transfer is commit-wait", share], ["largest error bound", bounds.length ? time(Math.max(...bounds)) : "–"],
  ];
  const { backup } = overview;
  if (backup) figures.push(backup.trouble ? [backup.trouble, "backup fails"] : ["that the backup is behind", time(backup.behind_us)]);
  show("figures", figures.map(([label, value]) => html("div", { class: "figure" }, html("b", {}, value), html("span", { class: "note" }, label))));
}

function drawClock({ region, seen_by, agreed_us, masters }, rowHeight) {
  const [left, right, top] = [80, WIDTH - 200, 4];
  const rows = [{ name: "agreed", interval_us: agreed_us, doubt: agreed_us ? null : "no agreement" }, ...masters];
  const bottom = top + rows.length * rowHeight;
  // The trusted masters set the scale. One that is far off runs over the edge, where an arrow points.
  const trusted = rows.filter((row) => !row.doubt).flatMap((row) => row.interval_us ?? []);
  const reach = roundUp(2 * Math.max(10, ...trusted.map(Math.abs)));
  const x = (us) => (left + right) / 2 + (Math.max(-1, Math.min(1, us / reach)) * (right - left)) / 2;
  const row = ({ name, interval_us: ends, doubt }, index) => {
    const y = top + (index + 0.5) * rowHeight;
    const arrow = (us, way) => svg("path", { d: `M${x(us)},${y - 6}l${8 * way},6l${-8 * way},6Z`, class: "bar" });
    return svg("g", { class: `master ${doubt ? "doubted bad" : index ? "blue" : "good"}` },
      svg("text", { x: 0, y: y + 4, class: doubt || !index ? "own" : "" }, name),
      ends && [
        svg("rect", { x: x(ends[0]), y: y - 4, width: x(ends[1]) - x(ends[0]), height: 8, rx: 2, class: "bar" }),
        ends[0] < -reach ? arrow(ends[0], -1) : null,
        ends[1] > reach ? arrow(ends[1], 1) : null,
      ],
      svg("text", { x: right + 16, y: y + 4, class: doubt ? "own" : "" }, doubt?.replace(/(\.\d\d)\d+/, "$1") ?? (ends ? `± ${time((ends[1] - ends[0]) / 2)}` : "")));
  };
  const tick = (us) => [
    svg("line", { x1: x(us), x2: x(us), y1: top, y2: bottom, class: "grid" }),
    svg("text", { x: x(us), y: bottom + 14, "text-anchor": "middle" }, us ? `${us > 0 ? "+" : "−"}${time(Math.abs(us))}` : "0"),
  ];
  return [
    html("h3", {}, `Region ${region}`, html("span", {}, `as ${seen_by} sees them`)),
    svg("svg", { viewBox: `0 0 ${WIDTH + 20} ${bottom + 18}`, role: "img" },
      [-1, -0.5, 0, 0.5, 1].map((part) => tick(part * reach)),
      agreed_us && svg("rect", { x: x(agreed_us[0]), y: top, width: x(agreed_us[1]) - x(agreed_us[0]), height: bottom - top, class: "area good" }),
      rows.map(row)),
  ];
}

function drawBounds({ nodes, limit_us }) {
  // Of many nodes, the few that have been worst get a colour and a name.
  const lines = nodes.map(({ name }) => ({ name, colour: "slate", value: (sample) => sample.bounds.get(name) }));
  const worst = new Map(lines.map((line) => [line, Math.max(0, ...samples.map((sample) => line.value(sample) ?? 0))]));
  if (lines.length > NODE_COLOURS.length) lines.sort((a, b) => worst.get(b) - worst.get(a));
  const named = lines.slice(0, NODE_COLOURS.length);
  named.forEach((line, index) => (line.colour = NODE_COLOURS[index]));
  const height01 = (us) => Math.log10(us / 10) / Math.log10((4 * limit_us) / 10);
  show("bounds", chart({ series: lines.reverse(), ticks: [10, 100, 1e3, 1e4], height01, format: time, limit: limit_us }), legend(named));
}

function drawLoad() {
  const of = (key) => (sample) => sample.rates?.[key];
  show("throughput", linearChart([
    { name: "confirmed", colour: "blue", value: of("confirmed") },
    { name: "reads", colour: "teal", value: of("reads") },
    { name: "declined", colour: "slate", value: of("declined") },
    { name: "refused", colour: "bad", value: of("refused") },
  ], count, 4));
  show("latency", linearChart([
    { name: "commit-wait", colour: "violet", area: true, value: of("commitWait") },
    { name: "the rest", colour: "slate", area: true, value: of("transferMean"), base: of("commitWait") },
    { name: "transfer p99", colour: "blue", value: of("transferP99") },
    { name: "read p99", colour: "teal", value: of("readP99") },
  ], time, 1e3));
}

function drawShards(overview, groups) {
  const states = ["healthy", "healed", "degraded", "stopped"];
  const region = (_, index) => {
    const own = groups.filter((group) => group.region === index);
    const tally = states.map((state) => [shardsThatAre(own, state), state]).filter(([shards]) => shards > 0);
    return [
      html("h3", {}, `Region ${index}`, html("span", {}, tally.map(([shards, state]) => `${whole(shards)} ${state}`).join(", "))),
      html("div", { class: `cells ${groups.length <= 200 ? "few" : ""}` },
        own.map(({ id, shards, health }) => html("i", { class: health, title: `group ${id}: ${shards} shards, ${health}` }))),
    ];
  };
  show("shards", Array.from({ length: overview.regions }, region).flat(), legend(states.map((state) => ({ name: state, colour: state }))));
}

const shardsThatAre = (groups, health) => sum(groups.filter((group) => group.health === health).map((group) => group.shards));

function diskCell(space) {
  if (!space?.total_bytes) return html("td", {}, "–");
  const used = Math.floor(100 * (1 - space.free_bytes / space.total_bytes));
  return html("td", { class: space.is_short ? "warn" : "", title: `${whole(space.free_bytes / 2 ** 20)} MiB free` }, `${used}%`);
}

function drawNodes({ nodes }, rates) {
  const ailment = (node) => node.trouble ?? node.disk ?? node.sick;
  const row = (node) => html("tr", {},
    html("td", {}, node.name), html("td", {}, String(node.region)),
    html("td", { class: node.trouble ? "bad" : node.disk || node.sick ? "warn" : "good" }, ailment(node) ?? "serving"),
    [
      time(node.error_bound_us), whole(node.shards_led), rates?.cores.get(node.name)?.toFixed(2) ?? "–",
      node.resident_bytes ? `${whole(node.resident_bytes / 2 ** 20)} MiB` : "–",
    ].map((cell) => html("td", {}, cell)),
    diskCell(node.space));
  const heads = ["node", "region", "state", "error bound", "shards led", "cores", "memory", "disk"];
  const sorted = [...nodes].sort((a, b) => Boolean(ailment(b)) - Boolean(ailment(a)));
  show("nodes", html("table", {}, html("tr", {}, heads.map((head) => html("th", {}, head))), sorted.map(row)));
}

function announce(text, colour) {
  Object.assign(document.getElementById("verdict"), { textContent: text, className: `pill ${colour}` });
}

/** The largest offset that the masters have booked, in microseconds, or 0 if all are under a millisecond. */
const offsetOf = (clocks) => clocks.map((clock) => clock.offset_us).reduce((most, it) => (Math.abs(it) > Math.max(1e3, Math.abs(most)) ? it : most), 0);

/** What to do about the most urgent trouble. The quoted titles are the runbook's. */
function nextStep(nodes, clocks, stopped, backup) {
  // A doubt that all of a region's masters share has a common cause, and to stop them would not help.
  const allDoubted = clocks.some(({ masters }) => masters.length > 0 && masters.every((master) => master.doubt));
  const checkSources = ["check the masters, and the references or servers that they follow", "A node does not know the time"];
  const steps = [
    [allDoubted && nodes.some((node) => node.pid && node.trouble), ...checkSources],
    [stopped, "start the nodes that the stopped shards wait for", "Shards have no leader"],
    [nodes.some((node) => !node.pid), "start the nodes that do not answer", "A node is down"],
    [nodes.some((node) => node.disk), "restart no node until the disk is well or replaced", "A disk is slow or hangs"],
    [nodes.some((node) => node.trouble), "find out why a node does not serve", "A node does not know the time"],
    [allDoubted, ...checkSources],
    [offsetOf(clocks), "check the time sources", "The time sources have stepped"],
    [nodes.some((node) => node.space?.is_short), "free disk space or add nodes", "A disk is filling"],
    [clocks.some((clock) => clock.masters.some((master) => master.doubt)), "mend or stop the doubted masters", "A master is doubted"],
    [nodes.some((node) => node.cut_from?.length), "check the network between the two nodes", "A link is cut"],
    [nodes.some((node) => node.sick), "check the sick node's network and CPU", "A node is sick"],
  ];
  const advice = backup ? "Next: run “meridian backup status”, and see that “meridian backup” runs." : "";
  const [, action, title] = steps.find(([applies]) => applies) ?? [];
  return action ? `Next: run “meridian status”, and ${action}. See “${title}” in the runbook.` : advice;
}

function drawVerdict({ nodes, clocks, masters_waiting = [], silent_references = [], epoch, served_by, backup }, groups) {
  const some = (number, noun, what) => (number ? [`${whole(number)} ${noun}${number > 1 ? "s" : ""} ${what}`] : []);
  const stopped = shardsThatAre(groups, "stopped");
  const cuts = [...new Set(nodes.flatMap((node) => (node.cut_from ?? []).map((peer) => [node.name, peer].sort().join(" and "))))];
  const backupTroubles = backup?.trouble ? ["the backup fails"] : backup?.behind_us > 300e6 ? ["the backup is over 5 minutes behind"] : [];
  const offset = offsetOf(clocks);
  const troubles = [
    ...some(stopped, "shard", "unable to commit"),
    ...some(nodes.filter((node) => node.trouble).length, "node", "not serving"),
    ...some(nodes.filter((node) => node.disk).length, "node", "with a sick disk"),
    ...some(nodes.filter((node) => node.sick && !node.disk).length, "node", "sick"),
    ...some(nodes.filter((node) => node.space?.is_short).length, "node", "short of disk space"),
    ...some(shardsThatAre(groups, "healed"), "shard", "healed by a stand-in"),
    ...some(shardsThatAre(groups, "degraded"), "shard", "degraded"),
    ...some(clocks.flatMap((clock) => clock.masters).filter((master) => master.doubt).length, "master", "doubted"),
    ...masters_waiting.slice(0, 1),
    ...some(silent_references.length, "reference", "silent"),
    ...some(nodes.filter((node) => node.archive_fails).length, "node", "with a failing archive"),
    ...some(nodes.filter((node) => node.ignores_file).length, "node", "ignoring a faulty cluster file"),
    ...some(cuts.length, "link", `cut, ${cuts.length > 1 ? "such as " : ""}between ${cuts[0]}`),
    ...(offset ? [`timestamps are ${time(Math.abs(offset))} ${offset > 0 ? "ahead of" : "behind"} the time sources`] : []),
    ...backupTroubles,
  ];
  announce(troubles.join(" · ") || "All is well", stopped ? "bad" : troubles.length ? "warn" : "good");
  show("next", nextStep(nodes, clocks, stopped, backupTroubles.length));
  const shards = whole(sum(groups.map((group) => group.shards)));
  show("about", `${nodes.length} nodes · ${shards} shards in ${whole(groups.length)} groups · epoch ${epoch} · served by ${served_by}`);
}

let previous = null;

function take(overview) {
  if (overview.at_ms === previous?.at_ms) return;
  const rates = previous && overview.at_ms > previous.at_ms ? measure(overview, previous) : null;
  previous = overview;
  const at = performance.now();
  samples.push({ at, rates, bounds: new Map(overview.nodes.map((node) => [node.name, node.error_bound_us])) });
  while (at - samples[0].at > WINDOW_MS) samples.shift();

  const groups = overview.groups.map(([region, shards, health], id) => ({ id, region, shards, health }));
  drawVerdict(overview, groups);
  drawFigures(overview, rates);
  show("masters", overview.clocks.flatMap((clock) => drawClock(clock, overview.regions > 1 ? 16 : 27)));
  drawBounds(overview);
  drawLoad();
  drawShards(overview, groups);
  drawNodes(overview, rates);
}

async function poll() {
  try {
    // By origin, because fetch refuses a URL that inherits a password from the address bar.
    const response = await fetch(`${location.origin}/overview.json`, { signal: AbortSignal.timeout(4000) });
    if (!response.ok) throw new Error(await response.text());
    take(await response.json());
    document.body.classList.remove("stale");
  } catch (error) {
    announce(`No news from this node: ${error.message}`, "bad");
    document.body.classList.add("stale");
  }
  setTimeout(poll, 1000);
}

poll();
