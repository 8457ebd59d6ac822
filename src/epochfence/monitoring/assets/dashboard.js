// Polls the service, and renders the job's phase, the alert and the headline figures.

import { getRecentGoodput, renderCharts } from "./charts.js";
import {
  formatAge, formatCount, formatDuration, formatQuantity, formatRate, setText,
} from "./format.js";
import { renderGroups } from "./groups.js";
import { renderTables } from "./tables.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
// A relative URL would inherit credentials from the page's URL, which fetch rejects.
const SAMPLE_URL = new URL("api/dashboard", location.origin + location.pathname);
const UNREACHABLE_ADVICE =
  "Check that `epochfence serve` runs and that this browser can reach it. While the service is " +
  "down, members wait and no saved step is lost. This page reconnects by itself.";
// The service answers these requests, so they say nothing about the job.
const HTTP_FAILURES = {
  401: ["unauthorized", "This page needs the job's read-only credential",
    "Reload the page, and enter the output of `epochfence credential` as the password of any user."],
  403: ["forbidden", "The service does not accept this host name",
    "Open the page by localhost, an IP address or the host of --http."],
};
const ENDED_PHASES = ["finished", "stopped"];
const main = document.querySelector("main");
let lastResponseAt = null;
let lastSummary = null;

function renderList(id, texts) {
  const list = document.getElementById(id);
  while (list.children.length > texts.length) list.lastChild.remove();
  texts.forEach((text, index) => {
    setText(list.children[index] ?? list.appendChild(document.createElement("li")), text);
  });
}

function renderOverview({ phase, headline, duration, reason, advice, warnings = [], notes = [] }) {
  const overview = document.getElementById("overview");
  const texts = {
    phase, headline, "stall-duration": duration, "alert-reason": reason, "alert-advice": advice,
  };
  for (const [id, text] of Object.entries(texts)) setText(document.getElementById(id), text ?? "");
  overview.hidden = false;
  overview.dataset.state = document.getElementById("phase").dataset.state = phase;
  document.title = `${phase} · epochfence`;
  document.getElementById("alert").hidden = !advice;
  renderList("warnings", warnings);
  renderList("notes", notes);
}

function renderFigure(id, value, note) {
  const [valueElement, noteElement] = document.querySelectorAll(`#${id} dd`);
  setText(valueElement, value);
  setText(noteElement, note);
}

function renderFigures(sample) {
  const { status, summary } = sample;
  const { counters, saved_step_age_seconds: age } = status;
  const throughput = ENDED_PHASES.includes(summary.phase) ? null : getRecentGoodput(sample);
  const { goodput, totals } = status.incidents;
  const lostSeconds = Object.values(totals).reduce((sum, total) => sum + total.seconds_lost, 0);
  const checkpoint = `checkpoint ${formatCount(status.checkpoint_step)}`;
  const faults = formatQuantity(totals.fault?.count ?? 0, "fault");
  renderFigure(
    "saved-step",
    formatCount(status.saved_step),
    age === null ? "no commit in this term" : `${formatAge(age)} · ${checkpoint}`,
  );
  renderFigure(
    "goodput",
    goodput === null ? "–" : `${(100 * goodput).toFixed(1)}%`,
    `of the job's time · ${formatDuration(lostSeconds)} lost`,
  );
  renderFigure(
    "throughput",
    throughput === null ? "–" : formatRate(throughput),
    `batches/s · ${formatCount(status.batch_count)} in total` +
      (status.quarantined_batches.length
        ? ` · ${formatCount(status.quarantined_batches.length)} quarantined`
        : ""),
  );
  renderFigure(
    "step-time",
    formatDuration(status.step_seconds),
    `median · ${formatQuantity(counters.aborted_attempts, "aborted attempt")}`,
  );
  renderFigure(
    "active-groups",
    `${summary.active_group_count} / ${status.group_count}`,
    `minimum ${status.min_replicas} · ${formatQuantity(summary.state_counts.spare, "spare")}`,
  );
  renderFigure(
    "epoch",
    formatCount(status.epoch),
    `${faults} · ${formatQuantity(totals.heal?.count ?? 0, "heal")}`,
  );
}

function renderSample(sample) {
  const { status, summary, stalls } = sample;
  // A stall that changes its kind has several adjacent entries.
  const first = stalls.findLast((stall, index) => stalls[index - 1]?.ended_at !== stall.started_at);
  const seconds = summary.advice && Math.floor(status.uptime_seconds - first.started_at);
  const duration = seconds ? `for ${formatDuration(seconds)}` : "";
  lastSummary = summary;
  main.hidden = false;
  main.classList.remove("stale");
  renderOverview({ ...summary, duration, reason: status.stall_reason });
  const members = formatQuantity(status.group_count * status.group_size, "member");
  const job = status.job_id ? `job ${status.job_id} · ${members}` : "no job yet";
  setText(document.getElementById("job"), `${job} · term ${status.term}`);
  renderFigures(sample);
  renderGroups(sample);
  renderTables(sample);
  renderCharts(sample);
}

function renderFailure(error) {
  const httpFailure = HTTP_FAILURES[error.cause];
  if (!httpFailure && ENDED_PHASES.includes(lastSummary?.phase)) {
    const notes = ["The service has exited, or the connection is lost. This was its last status."];
    renderOverview({ ...lastSummary, notes });
    return;
  }
  main.classList.add("stale");
  if (httpFailure) {
    const [phase, headline, advice] = httpFailure;
    const reason = `The service runs, but answers with ${error.message}.`;
    renderOverview({ phase, headline, reason, advice });
    return;
  }
  const age = lastResponseAt && formatAge((performance.now() - lastResponseAt) / 1000);
  const note = age ? ` The data below arrived ${age}.` : "";
  const cause = error.name === "TimeoutError" ? "the request timed out" : error.message;
  const reason = `The quorum service does not answer (${cause}).${note}`;
  const headline = "Service unreachable";
  renderOverview({ phase: "unreachable", headline, reason, advice: UNREACHABLE_ADVICE });
}

async function fetchSample() {
  const response = await fetch(SAMPLE_URL, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`, { cause: response.status });
  const sample = await response.json();
  lastResponseAt = performance.now();
  return sample;
}

function pollService() {
  fetchSample()
    .then(renderSample, renderFailure)
    .finally(() => setTimeout(pollService, POLL_INTERVAL_MS));
}

pollService();
