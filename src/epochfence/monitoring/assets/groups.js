// The grid with one cell per group, its legend and the details of the selected group.

import { formatDuration, setText } from "./format.js";

const MAX_SPARSE_GROUPS = 16;
const MAX_LABELED_GROUPS = 256;
const grid = document.getElementById("group-grid");
let groups = [];
let stateTexts = {};
let selectedIndex = null;

function getColumnCount(groupCount) {
  if (groupCount <= 4) return Math.min(groupCount, 2);
  return 2 ** Math.ceil(Math.log2(Math.sqrt(groupCount)));
}

export function explainState({ state, detail }, texts) {
  if (state === "refused") return detail;
  return detail && state !== "drained" ? `${texts[state]}; last removal: ${detail}` : texts[state];
}

function describeGroup(group) {
  const parts = [`Group ${group.group}: ${group.state}`, explainState(group, stateTexts), group.host];
  if (group.compute_seconds) {
    parts.push(`computation ${formatDuration(group.compute_seconds)} (rank ${group.slowest_rank})`);
    parts.push(`disk sync ${formatDuration(group.sync_seconds)}`);
  }
  return parts.filter(Boolean).join(" · ");
}

function renderDetail() {
  const group = groups[selectedIndex];
  const text = group ? describeGroup(group) : "Select a group, by pointer or arrow keys, for details.";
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

export function renderGroups({ status, summary, state_texts: texts }) {
  stateTexts = texts;
  groups = status.group_details;
  const isSparse = groups.length <= MAX_SPARSE_GROUPS;
  const isDense = groups.length > MAX_LABELED_GROUPS;
  if (grid.children.length !== groups.length) {
    grid.replaceChildren();
    groups.forEach((group, index) => {
      const cell = createCell("div", group.state);
      grid.append(Object.assign(cell, { id: `group-cell-${index}`, role: "option" }));
    });
    grid.style.setProperty("--column-count", getColumnCount(groups.length));
    grid.className = isSparse ? "sparse" : isDense ? "dense" : "";
  }
  groups.forEach((group, index) => {
    const cell = grid.children[index];
    if (cell.dataset.state !== group.state) cell.dataset.state = group.state;
    const label = `Group ${group.group}: ${group.state}`;
    if (cell.ariaLabel !== label) cell.ariaLabel = label;
    if (!isDense) setText(cell, isSparse ? `${group.group}\n${group.state}` : group.group);
  });
  renderLegend(summary.state_counts);
  renderDetail();
}

function selectGroup(index) {
  grid.children[selectedIndex]?.removeAttribute("aria-selected");
  selectedIndex = Math.max(0, Math.min(index, groups.length - 1));
  grid.children[selectedIndex].setAttribute("aria-selected", "true");
  grid.setAttribute("aria-activedescendant", grid.children[selectedIndex].id);
  renderDetail();
}

grid.addEventListener("pointerover", (event) => {
  if (event.target !== grid) selectGroup(Array.prototype.indexOf.call(grid.children, event.target));
});
grid.addEventListener("focus", () => selectGroup(selectedIndex ?? 0));
grid.addEventListener("keydown", (event) => {
  const columnCount = getColumnCount(groups.length);
  const offset = {
    ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount,
    Home: -groups.length, End: groups.length,
  }[event.key];
  if (offset === undefined || event.altKey) return;
  event.preventDefault();
  selectGroup(selectedIndex + offset);
});
