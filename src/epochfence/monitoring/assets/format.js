// Number formats, and the only way in which text enters the page.

const MAX_LISTED_RANGES = 3;
const TIME_FORMAT = new Intl.DateTimeFormat("en-US", {
  month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit",
  hourCycle: "h23",
});

/** Set plain text. Unchanged text is left alone, so that a selection survives a refresh. */
export function setText(element, text) {
  if (element.textContent !== String(text)) element.textContent = text;
}

export function formatCount(count) {
  return count === null ? "–" : count.toLocaleString("en-US");
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatRate(rate) {
  return rate >= 100 ? formatCount(Math.round(rate)) : String(Number(rate.toPrecision(3)));
}

export function formatDuration(seconds) {
  if (seconds === null) return "–";
  if (seconds < 0.01) return `${Number((seconds * 1000).toFixed(1))} ms`;
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 60) return `${Number(seconds.toFixed(seconds < 10 ? 2 : 0))} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor((seconds % 3600) / 60)} min`;
}

export function formatAge(seconds) {
  return seconds < 1 ? "just now" : `${formatDuration(Math.floor(seconds))} ago`;
}

export function formatTime(isoTime) {
  return TIME_FORMAT.format(new Date(isoTime));
}

export function formatBytes(byteCount) {
  for (const [scale, unit] of [[1e12, "TB"], [1e9, "GB"], [1e6, "MB"], [1e3, "kB"]]) {
    if (byteCount >= scale) return `${(byteCount / scale).toFixed(1)} ${unit}`;
  }
  return `${Math.round(byteCount)} B`;
}

/** Return the ascending group ids as ranges, such as ["0–3", "7"]. */
export function listGroupRanges(groups) {
  const ranges = [];
  for (const group of groups) {
    if (ranges.at(-1)?.[1] === group - 1) ranges.at(-1)[1] = group;
    else ranges.push([group, group]);
  }
  return ranges.map(([first, last]) => (first === last ? `${first}` : `${first}–${last}`));
}

export function formatGroups(groups) {
  const ranges = listGroupRanges(groups);
  if (ranges.length > MAX_LISTED_RANGES) return `${formatCount(groups.length)} groups`;
  return ranges.join(", ") || "own disk";
}
