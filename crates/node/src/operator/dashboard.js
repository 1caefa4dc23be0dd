// Polls /status and /timeline. Names and reasons enter the page only as text nodes.
"use strict";

const SECOND = 1e6;
const REFRESH_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 3000;
const PLOT = { left: 52, right: 606, top: 8, bottom: 166 };
const PROTOCOL_COLOURS = {
  pbft: "#2563c9", zyzzyva: "#b8500f", sbft: "#137a44",
  cheapbft: "#7a45b5", prime: "#b52d68", hotstuff2: "#0d7580",
};
const HEALTH_CLASSES = { healthy: "good", lagging: "warning", silent: "bad", equivocated: "bad" };

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const replaceContent = (id, ...children) => document.getElementById(id).replaceChildren(...children);

const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 2 });
const formatDuration = (micros) =>
  micros == null ? "–" : `${(micros / 1000).toFixed(micros < 10000 ? 1 : 0)} ms`;
const formatTime = (micros) => new Date(micros / 1000).toLocaleTimeString("en-GB");
const createProtocolLabel = (protocol) =>
  createElement("span", { class: "protocol", style: `background:${PROTOCOL_COLOURS[protocol]}` }, protocol);

// Each column is [heading, class, function from a row and its index to the cell's content].
function renderTable(id, columns, rows, emptyText) {
  if (rows.length === 0) {
    return replaceContent(id, createElement("caption", { class: "empty" }, emptyText));
  }
  const headings = columns.map(([heading, name]) => createElement("th", { class: name }, heading));
  const createRow = (row, index) => createElement("tr", {}, ...columns.map(([, name, getContent]) =>
    createElement("td", { class: name }, ...[getContent(row, index)].flat())));
  replaceContent(id, createElement("tr", {}, ...headings), ...rows.map(createRow));
}

// Returns a step of 1, 2 or 5 times a power of ten, of which four cover `maximum`.
function chooseAxisStep(maximum) {
  const least = Math.max(maximum / 4, 1);
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
}

function createProtocolBands(switches, getX, endTime) {
  return switches.flatMap((entry, index) => {
    const x = Math.max(getX(entry.time), PLOT.left);
    const width = Math.min(getX(switches[index + 1]?.time ?? endTime), PLOT.right) - x;
    if (width <= 0) return [];
    const band = createShape("rect",
      { x, width, y: PLOT.bottom + 5, height: 16, fill: PROTOCOL_COLOURS[entry.protocol] },
      createShape("title", {}, `Epoch ${entry.epoch}, ${entry.protocol}: ${entry.reason}`));
    const label = createShape("text", { x: x + 4, y: PLOT.bottom + 17, class: "band-label" }, entry.protocol);
    return width > 64 ? [band, label] : [band];
  });
}

// Each series is [class, function from a sample to its value or null].
function renderChart(id, { samples, switches }, seriesList) {
  if (samples.length === 0) return;
  const endTime = samples.at(-1).time;
  const span = Math.max(endTime - samples[0].time, 30 * SECOND);
  const step = chooseAxisStep(Math.max(...seriesList.flatMap(([, getValue]) => samples.map(getValue))));
  const getX = (time) => PLOT.right - ((endTime - time) / span) * (PLOT.right - PLOT.left);
  const getY = (value) => PLOT.bottom - (value / (4 * step)) * (PLOT.bottom - PLOT.top);
  const axes = [0, 1, 2, 3, 4].flatMap((tick) => {
    const [y, time] = [getY(tick * step), endTime - (span * tick) / 4];
    const anchor = tick === 0 ? "end" : "middle";
    return [
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createShape("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(tick * step)),
      createShape("text", { x: getX(time), y: PLOT.bottom + 38, "text-anchor": anchor }, formatTime(time)),
    ];
  });
  const lines = seriesList.map(([name, getValue]) => {
    const commands = samples.map((sample, index) => {
      if (getValue(sample) == null) return "";
      const point = `${getX(sample.time)},${getY(getValue(sample))}`;
      return index > 0 && getValue(samples[index - 1]) != null ? `L${point}` : `M${point}h0`;
    });
    return createShape("path", { class: name, d: commands.join("") });
  });
  replaceContent(id, ...axes, ...createProtocolBands(switches, getX, endTime), ...lines);
}

function renderTiles(status, sample) {
  const faultBound = Math.floor((status.members.length - 1) / 3);
  const margin = status.fault_margin;
  const marginClass = margin === faultBound ? "good" : margin > 0 ? "warning" : "bad";
  const tiles = [
    ["Throughput", `${formatNumber(sample?.executed_per_s ?? 0)}/s`,
      `${formatNumber(status.connection_count)} terminals connected here`],
    ["Latency, p99", formatDuration(sample?.p99_us), `p50 ${formatDuration(sample?.p50_us)}`],
    ["Protocol", status.protocol, `epoch ${status.epoch}, led by ${status.member_names[status.leader]}`],
    ["Certified height", formatNumber(status.certified_height), `${status.view_change_count} view changes`],
    ["Further faults tolerated", String(Math.max(margin, 0)),
      `${faultBound - margin} of ${status.members.length} members faulty, limit ${faultBound}`, marginClass],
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
  renderTable("members", [
    ["#", "number", (_, index) => index],
    ["Bank", "wrap", (_, index) => [status.member_names[index], createElement("small", {}, describeRole(index))]],
    ["Health", "", (_, index) =>
      createElement("span", { class: HEALTH_CLASSES[status.member_health[index]] }, status.member_health[index])],
    ["Blocks behind", "number wrap", (member) => formatNumber(Math.max(status.certified_height - member.certified_height, 0))],
    ["Round trip", "number", ({ link }) => link.is_connected
      ? [formatDuration(link.round_trip_us), createElement("meter", { value: link.round_trip_us, max: longestRoundTrip })]
      : "no link"],
    ["Loss", "number", ({ link }) => `${(link.loss_ppm / 1e4).toFixed(1)}%`],
    ["Evidence", "wrap", describeEvidence],
  ], status.members, "");
}

function renderDecisions(status, { switches, newest_decision: decision }) {
  const choiceColumns = [
    ["Protocol", "", (row) => [createProtocolLabel(row.protocol), row.waits_for_fast_path ? " waiting" : ""]],
    ["Tips", "", (row) => row.tip_mode],
  ];
  renderTable("switches", [
    ["Time", "", (entry) => formatTime(entry.time)],
    ["Epoch", "number", (entry) => entry.epoch],
    ...choiceColumns,
    ["Reason", "reason", (entry) => entry.reason],
  ], switches.slice(-12).reverse(), "No decision since this process started");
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
  replaceContent("state", createElement("span", { class: name }, `● ${text}`));
}

function renderPage(status, timeline) {
  document.title = `${status.member_names[status.replica_id]} · Wulan`;
  replaceContent("title", `Wulan · ${status.member_names[status.replica_id]}`);
  replaceContent("identity", `cluster ${status.cluster_name} (${status.cluster_id.slice(0, 12)}), policy ${status.policy}`);
  if (status.is_disk_full) renderState("Disk full", "bad");
  else if (status.is_ready) renderState("Ready", "good");
  else renderState(`Not ready: ${status.standing}, newest block ${formatDuration(status.stall_us)} ago`, "bad");
  renderTiles(status, timeline.samples.at(-1));
  renderChart("throughput", timeline, [["primary", (sample) => sample.executed_per_s]]);
  renderChart("latency", timeline, [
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

async function refreshPage() {
  try {
    renderPage(...(await Promise.all([fetchJson("status"), fetchJson("timeline")])));
  } catch (error) {
    renderState(`No data: ${error.message}`, "bad");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

replaceContent("legend", ...Object.keys(PROTOCOL_COLOURS).map(createProtocolLabel));
refreshPage();
