// The tables of transfers, inactive groups, epochs and slowest members.

import {
  formatAge, formatBytes, formatCount, formatDuration, formatGroups, formatQuantity,
  listGroupRanges, setText,
} from "./format.js";

const MAX_INACTIVE_ROWS = 100;
const EXPECTED_STATES = ["training", "spare", "finished"];
const SLOW_FACTOR = 1.5;

/** A cell is a plain value, or {text, title, state, fraction, isProse}. */
function renderCell(element, content) {
  const cell = typeof content === "object" ? content : { text: content };
  const hasBar = cell.fraction !== undefined;
  setText(element, cell.text);
  element.title = cell.title ?? "";
  element.className = hasBar ? "bar" : cell.isProse ? "prose" : "";
  if (hasBar) element.style.setProperty("--fraction", `${100 * cell.fraction}%`);
  if (cell.state) element.dataset.state = cell.state;
  else delete element.dataset.state;
}

function renderTable(sectionId, subtitle, rows) {
  const section = document.getElementById(sectionId);
  const body = section.querySelector("tbody");
  setText(section.querySelector("small"), subtitle);
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((cells, rowIndex) => {
    const row = body.rows[rowIndex] ?? body.insertRow();
    cells.forEach((cell, index) => renderCell(row.cells[index] ?? row.insertCell(), cell));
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

function renderInactiveGroups(status) {
  const groups = status.group_details.filter((group) => !EXPECTED_STATES.includes(group.state));
  // Healing groups come last, since the transfers list them too.
  groups.sort((a, b) => (a.state === "healing") - (b.state === "healing"));
  const rows = groups.slice(0, MAX_INACTIVE_ROWS).map((group) => [
    group.group,
    { text: group.state, state: group.state },
    group.host || "–",
    group.failure_count,
    { text: group.detail || "–", isProse: true },
  ]);
  renderTable("inactive", describeRowCount(rows.length, groups.length), rows);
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

export function renderTables({ status, summary, transfer_count: transferCount }) {
  const transferRows = status.transfers.map((t) => createTransferRow(t, status.saved_step));
  renderTable("transfers", describeRowCount(transferRows.length, transferCount), transferRows);
  renderInactiveGroups(status);
  renderEpochs(status);
  renderSlowestMembers(summary);
}
