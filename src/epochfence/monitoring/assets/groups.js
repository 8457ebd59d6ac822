// The grid with one cell per group, its legend and the details of the group under the pointer.

import { formatDuration, setText } from "./format.js";

const MAX_SPARSE_GROUPS = 16;
const MAX_LABELED_GROUPS = 256;
const grid = document.getElementById("group-grid");
let groups = [];
let selectedGroup = null;

function getColumnCount(groupCount) {
  if (groupCount <= 4) return Math.min(groupCount, 2);
  return 2 ** Math.ceil(Math.log2(Math.sqrt(groupCount)));
}

function describeGroup(group) {
  const parts = [`Group ${group.group}: ${group.state}`, group.host];
  if (group.compute_seconds) {
    parts.push(`computation ${formatDuration(group.compute_seconds)} (rank ${group.slowest_rank})`);
    parts.push(`disk sync ${formatDuration(group.sync_seconds)}`);
  }
  if (group.detail) parts.push(`last removal: ${group.detail}`);
  return parts.filter(Boolean).join(" · ");
}

function renderDetail() {
  const group = groups[selectedGroup];
  const text = group ? describeGroup(group) : "Point at a group for its details.";
  setText(document.getElementById("group-detail"), text);
}

function createCell(tagName, state) {
  const cell = document.createElement(tagName);
  cell.className = "cell";
  cell.dataset.state = state;
  return cell;
}

function renderLegend(stateCounts) {
  const present = Object.entries(stateCounts).filter(([, count]) => count > 0);
  const items = present.sort((a, b) => b[1] - a[1]).map(([state, count]) => {
    const item = document.createElement("li");
    item.append(createCell("i", state), `${count} ${state}`);
    return item;
  });
  document.getElementById("group-legend").replaceChildren(...items);
}

export function renderGroups({ status, summary }) {
  groups = status.group_details;
  const isSparse = groups.length <= MAX_SPARSE_GROUPS;
  const isDense = groups.length > MAX_LABELED_GROUPS;
  if (grid.children.length !== groups.length) {
    grid.replaceChildren();
    for (const group of groups) grid.append(createCell("div", group.state));
    grid.style.setProperty("--column-count", getColumnCount(groups.length));
    grid.className = isSparse ? "sparse" : isDense ? "dense" : "";
  }
  groups.forEach((group, index) => {
    const cell = grid.children[index];
    if (cell.dataset.state !== group.state) cell.dataset.state = group.state;
    if (!isDense) setText(cell, isSparse ? `${group.group}\n${group.state}` : group.group);
  });
  renderLegend(summary.state_counts);
  renderDetail();
}

grid.addEventListener("pointerover", (event) => {
  if (event.target === grid) return;
  selectedGroup = Array.prototype.indexOf.call(grid.children, event.target);
  renderDetail();
});
