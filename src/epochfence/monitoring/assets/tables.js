// The tables of transfers, inactive groups, incidents, hosts, checkpoints, epochs and slowest members.

import {
  formatAge, formatBytes, formatCount, formatDuration, formatGroups, formatQuantity,
  formatTime, listGroupRanges, setText,
} from "./format.js";
import { explainState } from "./groups.js";

const MAX_INACTIVE_ROWS = 100;
const EXPECTED_STATES = ["training", "spare", "finished"];
const INCIDENT_STATES = { fault: "hung", stall: "silent", heal: "healing", refusal: "refused" };
const MACHINE_STATES = {
  training: "training", starting: "starting", waiting: "starting", leaving: "draining",
  spare: "spare", cordoned: "hung", absent: "absent",
};
const SLOW_FACTOR = 1.5;

/** A cell is a plain value, or {text, title, state, fraction, isProse}. */
function renderCell(element, content, label) {
  const cell = typeof content === "object" ? content : { text: content };
  const hasBar = cell.fraction !== undefined;
  setText(element, cell.text);
  element.dataset.label = label;
  element.title = cell.title ?? "";
  element.className = hasBar ? "bar" : cell.isProse ? "prose" : "";
  if (hasBar) element.style.setProperty("--fraction", `${100 * cell.fraction}%`);
  if (cell.state) element.dataset.state = cell.state;
  else delete element.dataset.state;
}

function renderTable(sectionId, subtitle, rows) {
  const section = document.getElementById(sectionId);
  const body = section.querySelector("tbody");
  const labels = [...section.querySelectorAll("th")].map((header) => header.textContent);
  setText(section.querySelector("small"), subtitle);
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((cells, rowIndex) => {
    const row = body.rows[rowIndex] ?? body.insertRow();
    cells.forEach((cell, index) => {
      renderCell(row.cells[index] ?? row.insertCell(), cell, labels[index]);
    });
  });
}

function describeRowCount(shownCount, totalCount) {
  if (totalCount === 0) return "none";
  return shownCount < totalCount ? `${shownCount} of ${formatCount(totalCount)}` : totalCount;
}

function createTransferRow(transfer, savedStep) {
  const { progress } = transfer;
  const isCopying = progress.verified_bytes < progress.total_bytes;
  const cell = { text: "starting", fraction: 0, state: "healing" };
  if (isCopying) {
    cell.fraction = progress.verified_bytes / progress.total_bytes;
    cell.text = `${Math.floor(100 * cell.fraction)}% of ${formatBytes(progress.total_bytes)}`;
  } else if (progress.step >= 0) {
    cell.fraction = 1;
    cell.text = `replaying, ${formatQuantity(Math.max(0, savedStep - progress.step), "step")} behind`;
  }
  if (transfer.is_falling_behind) cell.text += " · falling behind: replay is slower than the job";
  if (progress.missing) cell.text += ` · missing: ${progress.missing}`;
  if (transfer.is_falling_behind || progress.missing) cell.state = "stalled";
  return [
    { text: transfer.group, title: `transfer ${transfer.transfer_id} of epoch ${transfer.epoch}` },
    `step ${formatCount(transfer.snapshot_step)}`,
    { text: formatGroups(transfer.sources), title: listGroupRanges(transfer.sources).join(", ") },
    cell,
    isCopying ? `${formatBytes(transfer.bytes_per_second)}/s` : "–",
    formatDuration(isCopying && transfer.eta_seconds ? Math.ceil(transfer.eta_seconds) : null),
  ];
}

function renderInactiveGroups(status, stateTexts) {
  const groups = status.group_details.filter((group) => !EXPECTED_STATES.includes(group.state));
  // Healing groups come last, since the transfers list them too.
  groups.sort((a, b) => (a.state === "healing") - (b.state === "healing"));
  const rows = groups.slice(0, MAX_INACTIVE_ROWS).map((group) => [
    group.group,
    { text: group.state, state: group.state },
    group.host || "–",
    { text: explainState(group, stateTexts), isProse: true },
  ]);
  renderTable("inactive", describeRowCount(rows.length, groups.length), rows);
}

function renderMachines(machines) {
  document.getElementById("machines").hidden = machines.length === 0;
  const sorted = machines.toSorted((a, b) => (a.state === "training") - (b.state === "training"));
  const rows = sorted.slice(0, MAX_INACTIVE_ROWS).map((machine) => [
    { text: machine.host, title: `${machine.hostname}, id ${machine.machine_id}` },
    machine.failure_domain || "–",
    { text: machine.state, state: MACHINE_STATES[machine.state] },
    machine.members || "–",
    { text: machine.detail, isProse: true },
  ]);
  renderTable("machines", describeRowCount(rows.length, machines.length), rows);
}

function renderIncidents({ recent, hosts, totals }, lastDay) {
  const rows = recent.toReversed().map((incident) => [
    { text: formatTime(incident.time), title: incident.time },
    { text: incident.kind.replace("_", " "), state: INCIDENT_STATES[incident.kind] },
    incident.group ?? "–",
    incident.rank ?? "–",
    incident.host ?? "–",
    formatDuration(incident.seconds_lost) + (incident.is_ongoing ? " so far" : ""),
    { text: incident.cause, isProse: true },
  ]);
  const count = Object.values(totals).reduce((sum, total) => sum + total.count, 0);
  const scope = rows.length < count ? ` · newest ${rows.length}; see epochfence incidents` : "";
  renderTable("incidents", `last 24 h: ${lastDay}${scope}`, rows);
  const hostRows = hosts.map((host) => [
    host.host,
    host.fault_count,
    formatDuration(host.seconds_lost),
    formatTime(host.last_time),
    { text: host.last_cause, isProse: true },
  ]);
  renderTable("hosts", hosts.length ? "most faults first" : "none", hostRows);
}

function renderCheckpoints(checkpoints) {
  const rows = checkpoints.toReversed().map((checkpoint) => [
    checkpoint.is_incomplete ? `${checkpoint.step} (incomplete)` : checkpoint.step,
    formatTime(checkpoint.time),
    checkpoint.copy_count,
    { text: checkpoint.batch_position, isProse: true },
  ]);
  renderTable("checkpoints", rows.length ? "newest first" : "none", rows);
}

function renderEpochs(status) {
  const rows = status.recent_epochs.toReversed().map((epoch) => [
    epoch.number,
    formatAge(epoch.age_seconds),
    formatCount(epoch.first_step),
    epoch.group_count,
    { text: epoch.cause, isProse: true },
  ]);
  renderTable("epochs", rows.length ? "newest first" : "none", rows);
}

function renderSlowestMembers({ slowest_groups: groups, median_compute_seconds: median }) {
  const rows = groups.map((group) => {
    const ratio = group.compute_seconds / median;
    const computation = {
      text: `${formatDuration(group.compute_seconds)} (${ratio.toFixed(1)}× median)`,
      fraction: group.compute_seconds / groups[0].compute_seconds,
      state: ratio >= SLOW_FACTOR ? "silent" : undefined,
    };
    const syncTime = formatDuration(group.sync_seconds);
    return [group.group, group.slowest_rank, group.host, computation, syncTime];
  });
  renderTable("slowest", rows.length ? `last step; median ${formatDuration(median)}` : "none", rows);
}

export function renderTables(sample) {
  const { status, summary, transfer_count: transferCount, state_texts: stateTexts } = sample;
  const transferRows = status.transfers.map((t) => createTransferRow(t, status.saved_step));
  renderTable("transfers", describeRowCount(transferRows.length, transferCount), transferRows);
  renderInactiveGroups(status, stateTexts);
  renderMachines(status.machines);
  renderIncidents(status.incidents, summary.last_day);
  renderCheckpoints(status.retained_checkpoints);
  renderEpochs(status);
  renderSlowestMembers(summary);
}
