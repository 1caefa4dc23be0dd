// Time series with one cursor, which reads out the same second in all of them. Units are CSS pixels.
import { PROTOCOL_COLOURS, SECOND, createElement, createShape, formatNumber, formatTime, replaceContent } from "./elements.js";

const MAX_SAMPLE_INTERVAL = 3 * SECOND;
const MAX_CURSOR_DISTANCE = 1.5 * SECOND;
const PLOT = { left: 56, top: 14, bottom: 126 };
const TIME_LABEL_WIDTH = 190;

const scaleField = (name, divisor) => (sample) => sample[name] == null ? null : sample[name] / divisor;

// Each series is [name, class, function from a sample to its value or null].
const CHARTS = [
  { id: "latency", title: "Latency", unit: "ms to a receipt here", isLogarithmic: true, series: [
    ["p99", "warning", scaleField("p99_us", 1000)], ["p50", "primary", scaleField("p50_us", 1000)]] },
  { id: "throughput", title: "Throughput", unit: "requests/s, whole cluster", series: [
    ["executed", "primary", scaleField("executed_per_s", 1)]] },
  { id: "admission", title: "Terminals", unit: "requests/s here", series: [
    ["received", "primary", scaleField("received_per_s", 1)], ["refused", "bad", scaleField("refused_per_s", 1)]] },
  { id: "backlog", title: "Backlog", unit: "requests that wait here", series: [
    ["pending", "primary", scaleField("pending_request_count", 1)]] },
  { id: "uplink", title: "Uplink", unit: "Mbit/s to members", series: [
    ["sent", "primary", scaleField("sent_bytes_per_s", 125000)]] },
  { id: "round-trips", title: "Links", unit: "ms", isLogarithmic: true, series: [
    ["queue", "bad", scaleField("uplink_queue_us", 1000)], ["longest round trip", "warning", scaleField("max_round_trip_us", 1000)],
    ["median", "primary", scaleField("median_round_trip_us", 1000)]] },
  { id: "utilisation", title: "Utilisation", unit: "%", ticks: [0, 25, 50, 75, 100], series: [
    ["CPU", "primary", scaleField("cpu_permille", 10)], ["uplink", "warning", scaleField("uplink_percent", 1)]] },
  { id: "sync", title: "Disk", unit: "ms", isLogarithmic: true, series: [["sync", "primary", scaleField("sync_us", 1000)]] },
];

let timeline = { samples: [], events: [] };
// Null follows the newest sample.
let cursorTime = null;

// An axis is also logarithmic if a spike would flatten the other values.
function createAxis(chart, values) {
  const sorted = values.filter((value) => value > 0).sort((left, right) => left - right);
  const maximum = sorted.at(-1) ?? 1;
  if (!chart.ticks && (chart.isLogarithmic || maximum > 20 * sorted[sorted.length >> 1])) {
    const high = Math.max(Math.ceil(Math.log10(maximum)), 0);
    const low = Math.min(Math.max(Math.floor(Math.log10(sorted[0] ?? 1)), -1, high - 5), high - 1);
    const ticks = Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
    // Zero has no logarithm, so it gets a line of its own, one step below the lowest.
    const base = values.includes(0) ? low - 1 : low;
    const getFraction = (value) => value > 0 ? (Math.max(Math.log10(value), low) - base) / (high - base) : 0;
    return { ticks: base < low ? [0, ...ticks] : ticks, getFraction };
  }
  const least = Math.max(maximum / 4, 1);
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(least))).find((step) => step >= least);
  const ticks = chart.ticks ?? [0, 1, 2, 3, 4].map((index) => index * step);
  return { ticks, getFraction: (value) => value / ticks.at(-1) };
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

function measurePlot(chart) {
  const endTime = timeline.samples.at(-1).time;
  const span = Math.max(endTime - timeline.samples[0].time, 30 * SECOND);
  return { right: document.getElementById(chart.id).clientWidth - 2, endTime, span };
}

function renderChart(chart, cursorSample) {
  const { samples, events } = timeline;
  const { right, endTime, span } = measurePlot(chart);
  const axis = createAxis(chart, chart.series.flatMap(([, , getValue]) => samples.map(getValue)));
  const getX = (time) => Math.round(10 * (right - ((endTime - time) / span) * (right - PLOT.left))) / 10;
  const getY = (value) => Math.round(PLOT.bottom - Math.min(Math.max(axis.getFraction(value), 0), 1) * (PLOT.bottom - PLOT.top));
  const valueAxis = axis.ticks.flatMap((tick) => [
    createShape("line", { x1: PLOT.left, x2: right, y1: getY(tick), y2: getY(tick) }),
    createShape("text", { x: PLOT.left - 6, y: getY(tick) + 4, "text-anchor": "end" }, tick.toLocaleString("en-US", { notation: "compact" })),
  ]);
  const isWide = right - PLOT.left > 2 * TIME_LABEL_WIDTH;
  const startLabel = isWide ? formatTime(endTime - span) : `−${Math.round(span / SECOND)} s`;
  const timeAxis = [[PLOT.left, "start", startLabel], [right, "end", formatTime(endTime).slice(isWide ? 0 : 11)]].map(
    ([x, anchor, text]) => createShape("text", { x, y: PLOT.bottom + 38, "text-anchor": anchor }, text));
  const lines = chart.series.map(([, className, getValue]) => {
    const commands = samples.map((sample, index) => {
      if (getValue(sample) == null) return "";
      const point = `${getX(sample.time)},${getY(getValue(sample))}`;
      return isContiguous(samples, index) && getValue(samples[index - 1]) != null ? `L${point}` : `M${point}h0`;
    });
    return createShape("path", { class: className, d: commands.join("") });
  });
  const createMarker = (x, className, y2) => createShape("line", { class: className, x1: x, x2: x, y1: 0, y2 });
  const eventPositions = events.map((event) => Math.round(getX(event.time))).filter((x) => x >= PLOT.left && x <= right);
  replaceContent(chart.id, ...valueAxis, ...timeAxis, ...lines, createMarker(getX(cursorSample.time), "cursor", PLOT.bottom),
    ...createProtocolBands(samples, getX), ...[...new Set(eventPositions)].map((x) => createMarker(x, "event", 6)));
  replaceContent(`${chart.id}-readout`, ...chart.series.map(([name, className, getValue]) =>
    createElement("b", { class: className }, `${name} ${getValue(cursorSample) == null ? "–" : formatNumber(getValue(cursorSample))}`)),
    formatTime(cursorSample.time).slice(11, 19));
}

export function renderCharts(newTimeline = timeline) {
  timeline = newTimeline;
  if (timeline.samples.length === 0) return;
  const getDistance = (sample) => Math.abs(sample.time - (cursorTime ?? timeline.samples.at(-1).time));
  const nearest = timeline.samples.reduce((best, sample) => getDistance(sample) < getDistance(best) ? sample : best);
  // A second without a sample, such as one before a restart, has no figures.
  const cursorSample = getDistance(nearest) > MAX_CURSOR_DISTANCE ? { time: cursorTime } : nearest;
  document.getElementById("live").hidden = cursorTime == null;
  for (const chart of CHARTS) renderChart(chart, cursorSample);
}

export function setCursor(time) {
  cursorTime = time;
  renderCharts();
}

export function createCharts() {
  document.getElementById("live").onclick = () => setCursor(null);
  document.addEventListener("keydown", ({ key }) => key === "Escape" && setCursor(null));
  document.getElementById("charts").append(...CHARTS.map((chart) => {
    const plot = createShape("svg", { id: chart.id, role: "img", "aria-label": `${chart.title} over time` });
    plot.onpointermove = plot.onpointerdown = ({ clientX }) => {
      if (timeline.samples.length === 0) return;
      const { right, endTime, span } = measurePlot(chart);
      setCursor(endTime - span * (right - clientX + plot.getBoundingClientRect().left) / (right - PLOT.left));
    };
    plot.onpointerleave = ({ pointerType }) => pointerType === "mouse" && setCursor(null);
    return createElement("section", {}, createElement("h2", {}, `${chart.title} `, createElement("small", {}, chart.unit)),
      createElement("small", { id: `${chart.id}-readout`, class: "readout" }), plot);
  }));
}
