// Goodput and step time. A point is [uptime in seconds, saved step, contributed batches].

import { formatAge, formatDuration, formatRate } from "./format.js";

const MARGIN = { left: 52, right: 4, top: 18, bottom: 20 };
const MAX_INTERVAL_COUNT = 240;
const TIME_TICK_COUNT = 4;
const OUTLIER_FACTOR = 6;
const RECENT_SECONDS = 10;
const CHARTS = [
  {
    svg: document.getElementById("goodput-chart"),
    key: "goodput",
    formatTick: formatRate,
    formatValue: (rate) => `${formatRate(rate)} batches/s`,
  },
  {
    svg: document.getElementById("step-chart"),
    key: "stepSeconds",
    formatTick: formatDuration,
    formatValue: formatDuration,
    clipsOutliers: true, // Otherwise one stall would flatten the rest of the curve.
  },
];
let rangeSeconds = 120;
let pointerX = null;
let lastSample = null;

function createInterval([start, firstStep, firstBatch], [end, lastStep, lastBatch]) {
  const duration = end - start;
  const goodput = (lastBatch - firstBatch) / duration;
  // An interval with a rollback has no step time.
  const stepSeconds = lastStep > firstStep ? duration / (lastStep - firstStep) : undefined;
  return { start, end, goodput, stepSeconds };
}

/** Return whether the next commit is so late that the time since the last one counts as idle. */
function isCommitOverdue(status) {
  const limitSeconds = 1 + 2 * (status.step_seconds ?? Infinity);
  return status.saved_step_age_seconds > limitSeconds;
}

/** Return the goodput over the last few seconds, or over the last step if that took longer. */
export function getRecentGoodput({ status, points }) {
  if (isCommitOverdue(status)) return 0;
  if (points.length < 2) return null;
  const first = points.findLast(([time]) => time <= points.at(-1)[0] - RECENT_SECONDS);
  return createInterval(first ?? points[0], points.at(-1)).goodput;
}

function createIntervals({ status, points }, start) {
  const intervals = [];
  let previous = points.findLast(([time]) => time <= start) ?? points[0];
  for (const point of points) {
    if (point[0] - previous[0] >= rangeSeconds / MAX_INTERVAL_COUNT
        || (point === points.at(-1) && point[0] > previous[0])) {
      intervals.push(createInterval(previous, point));
      previous = point;
    }
  }
  if (previous && isCommitOverdue(status)) {
    intervals.push({ start: previous[0], end: status.uptime_seconds, goodput: 0 });
  }
  return intervals.filter((interval) => interval.end > start);
}

function getAxisMaximum(values, clipsOutliers) {
  const sorted = values.toSorted((a, b) => a - b);
  const limit = clipsOutliers ? OUTLIER_FACTOR * sorted[sorted.length >> 1] : Infinity;
  const maximum = 1.05 * Math.min(sorted.at(-1), limit) || 1;
  const scale = 10 ** Math.floor(Math.log10(maximum));
  return scale * [1, 1.2, 1.6, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * scale >= maximum);
}

function addShape(svg, tagName, attributes, text = "") {
  const shape = document.createElementNS(svg.namespaceURI, tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  svg.append(shape);
}

function formatOffset(seconds) {
  if (seconds === 0) return "now";
  if (rangeSeconds <= 120) return `−${seconds} s`;
  return rangeSeconds <= 3600 ? `−${seconds / 60} min` : `−${seconds / 3600} h`;
}

function drawAxes({ svg, formatTick }, { getX, getY, left, right, bottom, now, maximum }) {
  for (const value of [0, maximum / 2, maximum]) {
    const y = getY(value);
    addShape(svg, "line", { class: "gridline", x1: left, x2: right, y1: y, y2: y });
    const label = value ? formatTick(value) : "0";
    addShape(svg, "text", { x: left - 6, y: y + 4, "text-anchor": "end" }, label);
  }
  for (let index = 0; index <= TIME_TICK_COUNT; index++) {
    const offset = (rangeSeconds * index) / TIME_TICK_COUNT;
    const position = { x: getX(now - offset), y: bottom + 15 };
    addShape(svg, "text", { ...position, "text-anchor": index ? "middle" : "end" }, formatOffset(offset));
  }
}

function drawEvents({ svg }, { getX, top, bottom, now }, { status, stalls }) {
  for (const stall of stalls) {
    const x = getX(stall.started_at);
    const width = getX(stall.ended_at ?? now) - x;
    addShape(svg, "rect", { class: "stall-band", x, width, y: top, height: bottom - top });
  }
  for (const epoch of status.recent_epochs.filter((e) => e.age_seconds < rangeSeconds)) {
    const x = getX(now - epoch.age_seconds);
    addShape(svg, "line", { class: "epoch-marker", x1: x, x2: x, y1: top, y2: bottom });
  }
}

function drawCurve({ svg, key }, { getX, getY, bottom }, intervals) {
  if (intervals.length === 0) return;
  const corners = intervals.map((i) => `V${getY(i[key])}H${getX(i.end)}`).join("");
  const x = getX(intervals[0].start);
  addShape(svg, "path", { class: "area", d: `M${x},${bottom}${corners}V${bottom}Z` });
  addShape(svg, "path", { class: "curve", d: `M${x},${getY(intervals[0][key])}${corners}` });
}

function drawReadout({ svg, key, formatValue }, { getX, top, right, bottom, now }, intervals) {
  const interval = intervals.find((i) => getX(i.start) <= pointerX && pointerX <= getX(i.end));
  if (!interval) return;
  const text = `${formatValue(interval[key])}, ${formatAge(now - interval.end)}`;
  const anchor = pointerX > right / 2 ? "end" : "start";
  addShape(svg, "line", { class: "cursor", x1: pointerX, x2: pointerX, y1: top, y2: bottom });
  addShape(svg, "text", { class: "readout", x: pointerX, y: top - 5, "text-anchor": anchor }, text);
}

function drawChart(chart, sample, allIntervals) {
  const intervals = allIntervals.filter((interval) => interval[chart.key] !== undefined);
  const maximum = getAxisMaximum(intervals.map((i) => i[chart.key]), chart.clipsOutliers);
  const now = sample.status.uptime_seconds;
  const { left, top } = MARGIN;
  const right = chart.svg.clientWidth - MARGIN.right;
  const bottom = chart.svg.clientHeight - MARGIN.bottom;
  const getX = (time) => right - (right - left) * Math.min(1, (now - time) / rangeSeconds);
  const getY = (value) => bottom - (bottom - top) * Math.min(1, value / maximum);
  const frame = { getX, getY, left, right, top, bottom, now, maximum };
  chart.svg.replaceChildren();
  drawAxes(chart, frame);
  drawEvents(chart, frame, sample);
  drawCurve(chart, frame, intervals);
  if (pointerX !== null) drawReadout(chart, frame, intervals);
}

export function renderCharts(sample = lastSample) {
  if (!(lastSample = sample)) return;
  const intervals = createIntervals(sample, sample.status.uptime_seconds - rangeSeconds);
  for (const chart of CHARTS) drawChart(chart, sample, intervals);
}

function setPointer(x) {
  pointerX = x;
  renderCharts();
}

for (const { svg } of CHARTS) {
  svg.addEventListener("pointermove", (e) => setPointer(e.clientX - svg.getBoundingClientRect().x));
  svg.addEventListener("pointerleave", () => setPointer(null));
}
const rangeButtons = document.querySelectorAll("#ranges button");
for (const button of rangeButtons) {
  button.addEventListener("click", () => {
    rangeSeconds = Number(button.dataset.seconds);
    for (const other of rangeButtons) other.setAttribute("aria-pressed", other === button);
    renderCharts();
  });
}
addEventListener("resize", () => renderCharts());
