// The system tables but for jobs and usage, in a dialog that is kept current while open.

import { get } from "./api.js";
import { $, html, list, say } from "./dom.js";
import { count, credits, digits, isNumber, seconds, visible } from "./format.js";

const MOST_ROWS = 200;
const UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const TROUBLES = ["stale", "delayed", "failed", "absent"];

const share = (value) => `${digits(value * 100, 3)}%`;
const size = (bytes) => {
  const power = Math.floor(Math.log10(bytes || 1) / 3);
  return `${digits(bytes / 1000 ** power, 3)} ${UNITS[power]}`;
};
const FORMATS = {
  bytes: size,
  progress: share,
  hit_rate: share,
  urgent_seconds: seconds,
  sweep_seconds: seconds,
  waited_seconds: seconds,
  cost: credits,
  cost_today: credits,
  daily_cost: (cost) => `${count(cost)} credits`,
  checked: (time) => new Date(time).toLocaleString(),
};

function text(column, value) {
  if (value === null || value === false) return "";
  if (column in FORMATS) return FORMATS[column](value);
  if (value === true) return "yes";
  if (Array.isArray(value)) return visible(value.join(", "));
  return isNumber(value) ? count(value) : visible(value);
}

const isTrouble = ({ freshness, build, state, cost_today, daily_cost }) =>
  cost_today >= (daily_cost ?? Infinity) ||
  [freshness, build, state].some((word) => TROUBLES.includes(word));

async function show(name) {
  const rows = await get(`system/${name}`);
  const [table, columns] = [$(`system-${name}`), Object.keys(rows[0] ?? {})];
  const cells = (tag, texts) => texts.map((each) => html(tag, {}, each));
  const shown = rows.toSorted((a, b) => isTrouble(b) - isTrouble(a)).slice(0, MOST_ROWS);
  list(table.tHead, [columns], () =>
    html("tr", {}, ...cells("th", columns.map((column) => column.replace("_", " ")))),
  );
  list(table.tBodies[0], shown, (row) =>
    html(
      "tr",
      isTrouble(row) ? { class: "troubled" } : {},
      ...cells("td", columns.map((column) => text(column, row[column]))),
    ),
  );
  const more = `The first ${MOST_ROWS} of ${count(rows.length)}. Query system.${name} for them all.`;
  say(table.caption, rows.length > MOST_ROWS ? more : rows.length ? "" : "None.");
}

async function refresh() {
  if (!$("system").open) return;
  try {
    await Promise.all(["tables", "synopses", "workers", "users", "groups"].map(show));
    say($("system-trouble"), "");
  } catch (error) {
    say($("system-trouble"), error.message);
  }
}

$("open-system").addEventListener("click", () => {
  $("system").showModal();
  refresh();
});
addEventListener("cluster", refresh);
