// Polls /status and /timeline, and renders the tiles and tables.
import { createCharts, renderCharts, setCursor } from "./charts.js";
import {
  PROTOCOL_COLOURS, SECOND, createElement, createProtocolLabel, formatDuration, formatNumber, formatOffset, formatTime,
  renderTable, replaceContent,
} from "./elements.js";

const REFRESH_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 3000;
const HEALTH_CLASSES = {
  healthy: "good", starting: "warning", rejoining: "warning", catching_up: "warning", lagging: "warning",
  repair_pending: "warning", late: "warning", congested: "warning", unreachable: "warning",
};

// `leaderless` has a leader only after it has fallen back.
const hasLeader = (status) => status.protocol !== "leaderless" || status.view > 0;

function renderTiles(status, samples) {
  const sample = samples.at(-1);
  // A block that takes seconds counts at its ledger time, so the newest samples may have none yet.
  const blockSample = sample?.p99_us == null ? sample : samples.findLast(({ protocol }) => protocol);
  const faultBound = Math.floor((status.members.length - 1) / 3);
  const margin = status.fault_margin;
  const faultCount = status.member_health.filter((health) => health !== "healthy").length;
  const marginClass = margin === faultBound ? "good" : margin > 0 ? "warning" : "bad";
  const isViewImpaired = faultCount > 0 && (status.is_isolated || status.warnings.uplink_full);
  const tiles = [
    ["Throughput", `${formatNumber(blockSample?.executed_per_s ?? 0)}/s`,
      `${formatNumber(status.connection_count)} terminals connected here`],
    ["Latency, p99", formatDuration(sample?.p99_us), `p50 ${formatDuration(sample?.p50_us)}`],
    ["Refused", `${formatNumber(sample?.refused_per_s ?? 0)}/s`, `as busy; ${formatNumber(sample?.received_per_s ?? 0)}/s requests and queries arrive here`,
      status.warnings.overloaded && "bad"],
    status.is_isolated || status.member_notes[status.replica_id]?.lag_blocks > 0
      ? ["Protocol", "unknown", `this replica is still in epoch ${status.epoch}`]
      : ["Protocol", status.protocol, `epoch ${status.epoch}${hasLeader(status) ? `, led by ${status.member_names[status.leader]}` : ""}`],
    ["Certified height", formatNumber(status.certified_height), `${status.view_change_count} view changes`],
    ["Further faults tolerated", String(Math.max(margin, 0)),
      isViewImpaired ? "as seen through impaired links" : `${faultCount} of ${status.members.length} members faulty, limit ${faultBound}`,
      marginClass],
  ];
  replaceContent("tiles", ...tiles.map(([label, value, detail, name]) => createElement("section", {},
    createElement("small", {}, label), createElement("strong", { class: name ?? "" }, value),
    createElement("small", {}, detail))));
}

function renderMembers(status) {
  const longestRoundTrip = Math.max(1, ...status.members.map((member) => member.link.round_trip_us));
  const describeRole = (index) =>
    (index === status.replica_id ? " (self)" : "") + (index === status.leader && hasLeader(status) ? " leads" : "");
  const describeEvidence = (member) => member.offence_count === 0 ? "none" : createElement("b", { class: "bad" },
    `${member.offence_count} on record${member.is_lane_closed ? ", lane closed" : ""}`);
  const describeMark = (_, index) => {
    const { mark, is_late: isLate } = status.member_notes[index];
    return mark ? createElement("span", { class: isLate ? "warning" : "" }, `${formatTime(mark.time).slice(11)} ${mark.text}`) : "none";
  };
  const describeHealth = (_, index) => {
    const { label } = status.member_notes[index];
    return createElement("span", { class: HEALTH_CLASSES[label] ?? "bad" }, label);
  };
  renderTable("members", [
    ["#", "number", (_, index) => index],
    ["Bank", "wrap", (_, index) => [status.member_names[index], createElement("small", {}, describeRole(index))]],
    ["Health", "", describeHealth],
    ["Blocks behind", "number wrap", (_, index) => status.member_notes[index].lag_blocks?.toLocaleString("en-US") ?? "–"],
    ["Round trip", "number", ({ link }) => link.is_connected
      ? [formatDuration(link.round_trip_us), createElement("meter", { value: link.round_trip_us, max: longestRoundTrip })]
      : "no link"],
    ["Loss", "number", ({ link }) => `${(link.loss_ppm / 1e4).toFixed(1)}%`],
    ["Clock", "number", ({ clock_offset_us: offset }) => offset == null ? "–" : `${formatOffset(offset / SECOND)} s`],
    ["Evidence", "wrap", describeEvidence],
    ["Latest mark", "reason", describeMark],
  ], status.members, "");
}

let renderedEvents = null;

function renderEvents(events) {
  const encoding = JSON.stringify(events);
  if (encoding === renderedEvents) return;
  renderedEvents = encoding;
  // Rows are patched in place, so a new one would leave the focus on another event.
  const focusedTime = document.activeElement?.dataset?.time;
  renderTable("events", [
    ["Time", "", (event) => createElement("button", { "data-time": event.time }, formatTime(event.time))],
    ["Epoch", "number", (event) => event.epoch],
    ["Protocol", "", (event) => createProtocolLabel(event.protocol)],
    ["Change", "wrap change", (event) => createElement("b", { class: event.suspects.length > 0 ? "warning" : "" }, event.change || event.kind)],
    ["Reason", "reason", (event) => event.reason],
  ], events.toSorted((left, right) => left.time - right.time).reverse(), "No change so far");
  if (focusedTime != null && document.activeElement?.dataset?.time !== focusedTime) {
    document.querySelector(`#events [data-time="${Number(focusedTime)}"]`)?.focus({ preventScroll: true });
  }
}

function renderDecision(status, decision) {
  replaceContent("decision-reason", decision ? `epoch ${decision.configuration.epoch}: ${decision.reason}` : "");
  const scores = (decision?.scores ?? []).toSorted((left, right) => left.score_us - right.score_us);
  renderTable("scores", [
    ["Protocol", "", (score) => [createProtocolLabel(score.protocol), score.waits_for_fast_path ? " waiting" : ""]],
    ["Tips", "", (score) => score.tip_mode],
    ["Replication", "", (score) => score.replication],
    ["Leader", "", (score) => status.member_names[score.leader]],
    ["Model", "number", (score) => formatDuration(score.predicted_us || null)],
    ["Score", "number", (score) => formatDuration(score.score_us)],
  ], scores, "The decision ranked no candidates");
}

function renderState(text, name) {
  document.getElementById("state").className = name;
  replaceContent("state", text);
}

function renderPage(status, timeline) {
  const ownName = status.member_names[status.replica_id] ?? `Observer ${status.node_id}`;
  document.title = `${ownName} · Wulan`;
  replaceContent("title", `Wulan · ${ownName}`);
  replaceContent("identity", `cluster ${status.cluster_name} (${status.cluster_id.slice(0, 12)}), policy ${status.policy}`);
  const isHealthy = status.member_notes.every(({ label }) => label === "healthy")
    && Object.keys(status.warnings).length === 0 && !status.pending_jump && !status.is_space_low && !status.archive?.error;
  renderState(status.summary, !status.is_ready ? "bad" : isHealthy ? "good" : "warning");
  renderTiles(status, timeline.samples);
  renderCharts(timeline);
  renderEvents(timeline.events);
  renderDecision(status, timeline.newest_decision);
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
    renderPage(...(await Promise.all([fetchJson("status"), fetchJson(document.getElementById("range").value)])));
    [receivedAtMs, failure] = [Date.now(), null];
  } catch (error) {
    failure = error.message.trim();
  }
  renderStaleness();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

createCharts();
document.getElementById("events").onclick = ({ target }) => setCursor(Number(target.dataset.time) || null);
setInterval(renderStaleness, REFRESH_INTERVAL_MS);
replaceContent("legend", ...Object.keys(PROTOCOL_COLOURS).map(createProtocolLabel));
refreshPage();
