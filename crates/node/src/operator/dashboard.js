// Polls /status and /timeline. Names and reasons enter the page only as text nodes.
"use strict";

const SECOND = 1e6;
const REFRESH_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 3000;
const MAX_SAMPLE_INTERVAL = 3 * SECOND;
const PLOT = { left: 56, top: 8, bottom: 166 };
const TIME_LABEL_WIDTH = 190;
const PROTOCOL_COLOURS = {
  pbft: "#2563c9", zyzzyva: "#b8500f", sbft: "#137a44",
  cheapbft: "#7a45b5", prime: "#b52d68", hotstuff2: "#0d7580", leaderless: "#6b6b12",
};
const HEALTH_CLASSES = {
  healthy: "good", starting: "warning", rejoining: "warning", catching_up: "warning", lagging: "warning",
  repair_pending: "warning",
};

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Changes only the nodes that differ, so that selected text stays selected.
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const node = parent.childNodes[index];
    if (node?.nodeName !== child.nodeName) {
      node ? node.replaceWith(child) : parent.append(child);
    } else if (node instanceof Text) {
      if (node.data !== child.data) node.data = child.data;
    } else {
      for (const name of node.getAttributeNames()) if (!child.hasAttribute(name)) node.removeAttribute(name);
      for (const { name, value } of child.attributes) node.setAttribute(name, value);
      patchChildren(node, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const replaceContent = (id, ...children) =>
  patchChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);

const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 2 });
const formatOffset = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1, signDisplay: "exceptZero" });
const formatDuration = (micros) =>
  micros == null ? "–" : `${(micros / 1000).toFixed(micros < 10000 ? 1 : 0)} ms`;
const formatTime = (micros) => `${new Date(micros / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
const createProtocolLabel = (protocol) =>
  createElement("span", { class: "protocol", style: `background:${PROTOCOL_COLOURS[protocol]}` }, protocol);

// Each column is [heading, class, function from a row and its index to the cell's content].
function renderTable(id, columns, rows, emptyText) {
  if (rows.length === 0) {
    return replaceContent(id, createElement("caption", { class: "empty" }, emptyText));
  }
  const headings = columns.map(([heading, name]) => createElement("th", { class: name }, heading));
  const createRow = (row, index) => createElement("tr", {}, ...columns.map(([heading, name, getContent]) =>
    createElement("td", { class: name, "data-heading": heading }, ...[getContent(row, index)].flat())));
  replaceContent(id, createElement("tr", {}, ...headings), ...rows.map(createRow));
}

// Returns a step of 1, 2 or 5 times a power of ten, of which four cover `maximum`.
function chooseAxisStep(maximum) {
  const least = Math.max(maximum / 4, 1);
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
}

// A longer interval means that the replica was paused, and measured nothing.
const isContiguous = (samples, index) => index > 0 && samples[index].time - samples[index - 1].time <= MAX_SAMPLE_INTERVAL;

// One band for each run of samples with the same protocol. A sample without a block has none.
function createProtocolBands(samples, getX) {
  const runs = [];
  samples.forEach(({ time, protocol }, index) => {
    if (!isContiguous(samples, index)) runs.push({ protocol, start: time, end: time });
    else if (runs.at(-1).protocol === protocol) runs.at(-1).end = time;
    else runs.push({ protocol, start: samples[index - 1].time, end: time });
  });
  return runs.filter((run) => run.protocol).flatMap(({ protocol, start, end }) => {
    const [x, width] = [getX(start), getX(end) - getX(start)];
    const band = createShape("rect", { x, width, y: PLOT.bottom + 5, height: 16, fill: PROTOCOL_COLOURS[protocol] },
      createShape("title", {}, protocol));
    const label = createShape("text", { x: x + 4, y: PLOT.bottom + 17, class: "band-label" }, protocol);
    return width > 70 ? [band, label] : [band];
  });
}

// Each series is [class, function from a sample to its value or null]. Units are CSS pixels.
function renderChart(id, samples, seriesList) {
  if (samples.length === 0) return replaceContent(id);
  const right = document.getElementById(id).clientWidth - 2;
  const endTime = samples.at(-1).time;
  const span = Math.max(endTime - samples[0].time, 30 * SECOND);
  const step = chooseAxisStep(Math.max(...seriesList.flatMap(([, getValue]) => samples.map(getValue))));
  const getX = (time) => right - ((endTime - time) / span) * (right - PLOT.left);
  const getY = (value) => PLOT.bottom - (value / (4 * step)) * (PLOT.bottom - PLOT.top);
  const valueAxis = [0, 1, 2, 3, 4].flatMap((tick) => {
    const y = getY(tick * step);
    return [
      createShape("line", { x1: PLOT.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(tick * step)),
    ];
  });
  const isWide = right - PLOT.left > 2 * TIME_LABEL_WIDTH;
  const startLabel = isWide ? formatTime(endTime - span) : `−${Math.round(span / SECOND)} s`;
  const timeAxis = [[PLOT.left, "start", startLabel], [right, "end", formatTime(endTime)]].map(
    ([x, anchor, text]) => createShape("text", { x, y: PLOT.bottom + 38, "text-anchor": anchor }, text));
  const lines = seriesList.map(([name, getValue]) => {
    const commands = samples.map((sample, index) => {
      if (getValue(sample) == null) return "";
      const point = `${getX(sample.time)},${getY(getValue(sample))}`;
      return isContiguous(samples, index) && getValue(samples[index - 1]) != null ? `L${point}` : `M${point}h0`;
    });
    return createShape("path", { class: name, d: commands.join("") });
  });
  replaceContent(id, ...valueAxis, ...timeAxis, ...lines, ...createProtocolBands(samples, getX));
}

// A ready replica knows the latest height. Any other has only its peers' claims.
const getLatestHeight = (status) =>
  Math.max(status.certified_height, ...(status.is_ready ? [] : status.members.map((member) => member.certified_height)));

function renderTiles(status, sample) {
  const faultBound = Math.floor((status.members.length - 1) / 3);
  const margin = status.fault_margin;
  const faultCount = status.member_health.filter((health) => health !== "healthy").length;
  const marginClass = margin === faultBound ? "good" : margin > 0 ? "warning" : "bad";
  const tiles = [
    ["Throughput", `${formatNumber(sample?.executed_per_s ?? 0)}/s`,
      `${formatNumber(status.connection_count)} terminals connected here`],
    ["Latency, p99", formatDuration(sample?.p99_us), `p50 ${formatDuration(sample?.p50_us)}`],
    getLatestHeight(status) > status.certified_height
      ? ["Protocol", "unknown", `this replica is still in epoch ${status.epoch}`]
      : ["Protocol", status.protocol, `epoch ${status.epoch}, led by ${status.member_names[status.leader]}`],
    ["Certified height", formatNumber(status.certified_height), `${status.view_change_count} view changes`],
    ["Further faults tolerated", String(Math.max(margin, 0)),
      `${faultCount} of ${status.members.length} members faulty, limit ${faultBound}`, marginClass],
  ];
  replaceContent("tiles", ...tiles.map(([label, value, detail, name]) => createElement("section", {},
    createElement("small", {}, label), createElement("strong", { class: name ?? "" }, value),
    createElement("small", {}, detail))));
}

function renderMembers(status) {
  const longestRoundTrip = Math.max(1, ...status.members.map((member) => member.link.round_trip_us));
  const describeRole = (index) =>
    (index === status.replica_id ? " (self)" : "") + (index === status.leader ? " leads" : "");
  const describeEvidence = (member) => member.offence_count === 0 ? "none" : createElement("b", { class: "bad" },
    `${member.offence_count} on record${member.is_lane_closed ? ", lane closed" : ""}`);
  // A member that has been silent since this replica's start has claimed no height.
  const describeLag = ({ certified_height: height }, index) => height === 0 && status.member_health[index] === "silent"
    ? "–" : formatNumber(Math.max(getLatestHeight(status) - height, 0));
  renderTable("members", [
    ["#", "number", (_, index) => index],
    ["Bank", "wrap", (_, index) => [status.member_names[index], createElement("small", {}, describeRole(index))]],
    ["Health", "", (_, index) =>
      createElement("span", { class: HEALTH_CLASSES[status.member_health[index]] ?? "bad" }, status.member_health[index])],
    ["Blocks behind", "number wrap", describeLag],
    ["Round trip", "number", ({ link }) => link.is_connected
      ? [formatDuration(link.round_trip_us), createElement("meter", { value: link.round_trip_us, max: longestRoundTrip })]
      : "no link"],
    ["Loss", "number", ({ link }) => `${(link.loss_ppm / 1e4).toFixed(1)}%`],
    ["Clock", "number", ({ clock_offset_us: offset }) => offset == null ? "–" : `${formatOffset(offset / SECOND)} s`],
    ["Evidence", "wrap", describeEvidence],
  ], status.members, "");
}

function renderDecisions(status, { switches, newest_decision: decision }) {
  const choiceColumns = [
    ["Protocol", "", (row) => [createProtocolLabel(row.protocol), row.waits_for_fast_path ? " waiting" : ""]],
    ["Tips", "", (row) => row.tip_mode ?? "–"],
  ];
  renderTable("switches", [
    ["Time", "wrap time", (entry) => formatTime(entry.time)],
    ["Epoch", "number", (entry) => entry.epoch],
    ...choiceColumns,
    ["Reason", "reason", (entry) => entry.reason],
  ], switches.slice(-12).reverse(), "No switch so far");
  replaceContent("decision-reason", decision ? `epoch ${decision.configuration.epoch}: ${decision.reason}` : "");
  const scores = (decision?.scores ?? []).toSorted((left, right) => left.score_us - right.score_us);
  renderTable("scores", [
    ...choiceColumns,
    ["Leader", "", (score) => status.member_names[score.leader]],
    ["Model", "number", (score) => formatDuration(score.predicted_us || null)],
    ["Score", "number", (score) => formatDuration(score.score_us)],
  ], scores.slice(0, 8), "The decision ranked no candidates");
}

function renderState(text, name) {
  document.getElementById("state").className = name;
  replaceContent("state", text);
}

function renderPage(status, timeline) {
  document.title = `${status.member_names[status.replica_id]} · Wulan`;
  replaceContent("title", `Wulan · ${status.member_names[status.replica_id]}`);
  replaceContent("identity", `cluster ${status.cluster_name} (${status.cluster_id.slice(0, 12)}), policy ${status.policy}`);
  const isHealthy = status.member_health.every((health) => health === "healthy") && !status.pending_jump;
  renderState(status.summary, !status.is_ready ? "bad" : isHealthy ? "good" : "warning");
  renderTiles(status, timeline.samples.at(-1));
  renderChart("throughput", timeline.samples, [["primary", (sample) => sample.executed_per_s]]);
  renderChart("latency", timeline.samples, [
    ["warning", (sample) => sample.p99_us && sample.p99_us / 1000],
    ["primary", (sample) => sample.p50_us && sample.p50_us / 1000],
  ]);
  renderDecisions(status, timeline);
  renderMembers(status);
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// When the figures on the page arrived, by the browser's clock, and why no newer ones have.
let receivedAtMs = null;
let failure = null;

function renderStaleness() {
  const ageMs = Date.now() - receivedAtMs;
  const isStale = failure != null || (receivedAtMs != null && ageMs > FETCH_TIMEOUT_MS);
  document.body.classList.toggle("stale", isStale);
  if (!isStale) return;
  const cause = `the replica gives no status (${failure ?? "no answer"})`;
  const age = `${Math.floor(ageMs / 1000)} s old, from ${formatTime(receivedAtMs * 1000)}`;
  renderState(receivedAtMs == null ? `No data: ${cause}` : `Stale: the figures below are ${age}; ${cause}`, "bad");
}

async function refreshPage() {
  try {
    renderPage(...(await Promise.all([fetchJson("status"), fetchJson("timeline")])));
    [receivedAtMs, failure] = [Date.now(), null];
  } catch (error) {
    failure = error.message.trim();
  }
  renderStaleness();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setInterval(renderStaleness, REFRESH_INTERVAL_MS);
replaceContent("legend", ...Object.keys(PROTOCOL_COLOURS).map(createProtocolLabel));
refreshPage();
