// One measure of some rows as bars from zero, each with whiskers from one bound to the other.

import { html } from "./dom.js";
import { brief, isNumber, margin } from "./format.js";
import { valueScale } from "./scale.js";

const amount = (value, roundingMode) => brief(value, 3, roundingMode);

export function bars(measure, rows, labels, isExact, isMinor) {
  const { values, low, high } = measure;
  const { at, ends } = valueScale(measure, rows, true);
  const span = (kind, from, to) =>
    html("span", { class: kind, "--from": Math.min(from, to), "--to": Math.max(from, to) });
  const bar = (row) => {
    const value = values[row];
    const open = `${isNumber(low[row]) ? "" : " no-low"}${isNumber(high[row]) ? "" : " no-high"}`;
    const marks = [
      span("fill", at(0), at(value)),
      !isExact && span(`whiskers${open}`, ...ends(row)),
    ];
    return html(
      "li",
      isMinor(row) ? { class: "uncovered" } : {},
      html("span", { class: "label", title: labels[row] }, labels[row]),
      html("span", { class: "track" }, ...(isNumber(value) ? marks : [])),
      html("span", { class: "amount" }, amount(value)),
      html("span", { class: "give" }, !isExact && margin(value, low[row], high[row], amount)),
    );
  };
  return html("ul", { class: "bars" }, ...rows.map(bar));
}
