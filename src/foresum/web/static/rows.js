// One page of an answer. An estimate is never shown bare: it has its margin, and an error bar.
//
// A bar is drawn against its cell's target, not against the other rows, where ±2% would be too
// small to see. The target is always the middle third, and no width runs off the end. Rows are
// changed in place, so that bars move rather than jump.
//
// No number is cut, and none is off the screen if that can be helped. A table that is too wide
// takes each of `SQUEEZES` in turn until it fits. answer.css says what they do.

import { $, html, say } from "./dom.js";
import {
  estimated,
  isNumber,
  isPlan,
  margin,
  rounded,
  visible,
  whole,
  wholeColumn,
  withCommas,
} from "./format.js";

const UNBROKEN = /^(u?int|float|double|decimal|date)/;
const SQUEEZES = ["gaugeless", "stacked", "cards"];

const table = $("rows").firstElementChild;
const [head, body] = table.children;

export function clearRows() {
  head.replaceChildren();
  body.replaceChildren();
}

/** A column's target: `{relative, absolute}`. With neither, it never holds readiness up. */
export const targetOf = (request, name) =>
  Object.hasOwn(request.targets, name) ? request.targets[name] : { relative: request.error };

export function showRows(snapshot, request) {
  const { columns, exact, offset } = snapshot;
  const [headline, inDoubt] = [new Set(snapshot.headline), new Set(snapshot.in_doubt)];
  const titles = columns.map(({ name, type, low }) =>
    html("th", { scope: "col", title: type, class: low ? "measure" : "key" }, visible(name)),
  );
  head.replaceChildren(
    html("tr", {}, html("th", { scope: "col", class: "place" }, "#"), ...titles),
  );
  table.dataset.grade = snapshot.grade;
  const keys = columns.map(isPlan(request) ? inLines : wholeColumn);
  const length = columns[0].values.length;
  while (body.rows.length > length) body.deleteRow(-1);
  for (let at = 0; at < length; at++) {
    const row = body.rows[at] ?? body.appendChild(newRow(columns));
    const isDoubtful = inDoubt.has(offset + at);
    row.classList.toggle("minor", !exact && !headline.has(offset + at));
    say(row.cells[0], `${isDoubtful ? "? " : ""}${withCommas(String(offset + at + 1))}`);
    columns.forEach((column, place) => {
      const cell = row.cells[place + 1];
      cell.classList.toggle("null", column.values[at] === null);
      cell.classList.toggle("unbroken", UNBROKEN.test(column.type));
      if (column.low) showMeasure(cell, column, at, exact, request);
      else say(cell, keys[place][at]);
    });
  }
  fit();
}

const inLines = ({ texts }) =>
  texts.map((text) => text?.split?.("\n").map(visible).join("\n") ?? whole(text));

function fit() {
  table.className = "";
  for (const squeeze of SQUEEZES) {
    if ($("rows").scrollWidth > $("rows").clientWidth) table.classList.add(squeeze);
  }
}

addEventListener("resize", fit);

function newRow(columns) {
  const part = (name) => html("span", { class: name });
  const cells = columns.map(({ name, low }) => {
    const own = { class: low ? "measure" : "key", "data-name": visible(name) };
    return html("td", own, ...(low ? ["value", "margin", "gauge"].map(part) : []));
  });
  return html("tr", {}, html("th", { scope: "row", class: "place" }), ...cells);
}

function showMeasure(cell, column, at, isExact, request) {
  const [figure, beside, gauge] = cell.children;
  const [value, low, high] = [column.values[at], column.low[at], column.high[at]];
  const { relative, absolute } = targetOf(request, column.name);
  const allowed = Math.max((relative ?? 0) * Math.abs(value), absolute ?? 0);
  const reach = (bound) => {
    if (bound === value && value !== null) return 0;
    if (!(isNumber(bound) && isNumber(value))) return 1;
    const distance = Math.abs(bound - value);
    return distance / (distance + 2 * (allowed || request.error * Math.abs(value)));
  };
  const [left, right] = isExact ? [0, 0] : [reach(low), reach(high)];
  gauge.style.setProperty("--left", left);
  gauge.style.setProperty("--right", right);
  cell.classList.toggle("wide", Math.max(left, right) > 1 / 3);
  cell.classList.toggle("untargeted", !(relative || absolute));
  if (isExact || (value !== null && low === value && high === value)) {
    say(figure, isNumber(value) ? withCommas(column.texts[at]) : whole(column.texts[at]));
    say(beside, isExact ? "" : "± 0");
    cell.removeAttribute("title");
  } else {
    say(figure, estimated(value));
    say(beside, margin(value, low, high));
    const end = (bound, mode) => (bound === null ? "unlimited" : rounded(bound, mode));
    cell.title = `${end(low, "floor")} to ${end(high, "ceil")}`;
  }
}
