// The answer as a picture: which kind suits it, and the frame that both kinds share.
//
// An answer with a time among its keys is a line, unless it is ranked by a measure: a line through
// the ten best days would say nothing. Any other is bars. Each measure has a panel and a scale of
// its own. Whatever the picture leaves out, its caption says.

import { bars } from "./bars.js";
import { $, html, say } from "./dom.js";
import { count, isNumber, plural, visible, wholeColumn } from "./format.js";
import { line } from "./line.js";

export const MOST_POINTS = 10_000;
const [MOST_PANELS, MOST_LINES] = [4, 5];
const [ALL_BARS, SOME_BARS] = [31, 20]; // a month is drawn whole
const MOMENT = /^(\d{4}-\d\d)(-\d\d)?(?:[ T](\d\d:\d\d(?::\d\d(?:\.\d+)?)?)(Z|[+-]\d\d:?\d\d)?)?$/;

/** Whether a picture of this snapshot needs rows that it lacks, and that are few enough. */
export function needsAllRows(snapshot) {
  const { keys, measures } = partsOf(snapshot);
  const isCut = snapshot.columns[0].values.length < snapshot.rows;
  return isCut && snapshot.rows <= MOST_POINTS && Boolean(clockOf(keys, measures));
}

/** `snapshot` has the answer's first rows. With none, the picture is taken away. */
export function drawChart(snapshot) {
  const drawing = snapshot && choose(snapshot);
  $("chart").hidden = !drawing;
  $("panels").replaceChildren(...(drawing?.panels ?? []));
  $("lines").replaceChildren(...(drawing?.legend ?? []));
  say($("caption"), drawing?.notes.filter(Boolean).join(" ") ?? "");
}

function choose(snapshot) {
  const { keys, measures } = partsOf(snapshot);
  const held = snapshot.columns[0].values.length;
  if (!keys.length || !measures.length || held < 2) return null;
  const clock = clockOf(keys, measures);
  const headline = new Set(snapshot.headline);
  const isMinor = (row) => !snapshot.exact && !headline.has(row);
  const drawing = (clock ? asLines : asBars)({ ...snapshot, isMinor }, keys, measures, clock);
  if (!drawing) return null;
  const panels = measures
    .slice(0, MOST_PANELS)
    .map((measure) =>
      html("figure", {}, html("h3", {}, visible(measure.name)), ...drawing.draw(measure)),
    );
  const notes = [
    drawing.note,
    measures.length > MOST_PANELS && `The first ${MOST_PANELS} of ${measures.length} measures.`,
    !snapshot.exact && `${clock ? "The band shows" : "Whiskers show"} the bounds.`,
    drawing.rows.some(isMinor) &&
      `Ready does not cover the ${clock ? "grey points" : "hollow bars"}.`,
  ];
  return { ...drawing, panels, notes };
}

function partsOf({ columns }) {
  const measures = columns.filter(({ low, values }) => low && values.some(isNumber));
  return { keys: columns.filter(({ low }) => !low), measures };
}

/** The key to draw along: the time with the most values, with each row's `times` in ms. */
function clockOf(keys, measures) {
  const clocks = keys
    .map((key) => ({ key, times: key.values.map(timeOf) }))
    .filter(({ key, times }) =>
      times.every((time, at) => isNumber(time) || key.values[at] === null),
    )
    .map((clock) => ({ ...clock, size: new Set(clock.times.filter(isNumber)).size }))
    .sort((a, b) => b.size - a.size);
  const [clock] = clocks;
  if (!(clock?.size > 1)) return null;
  const isRanked = measures.some(({ values }) => isRanking(values)) && !isSorted(clock.times);
  return isRanked ? null : clock;
}

/** A time is drawn as its clock reads, whatever its zone and the browser's. */
function timeOf(value) {
  const [, month, day = "-01", clock = "00:00"] = MOMENT.exec(value) ?? [];
  const time = Date.parse(`${month}${day}T${clock}Z`);
  return typeof value === "string" && Number.isFinite(time) ? time : null;
}

function isSorted(values) {
  const known = values.filter((value) => value !== null);
  const holds = (test) => known.slice(1).every((value, at) => test(known[at], value));
  return holds((a, b) => a <= b) || holds((a, b) => a >= b);
}

const isRanking = (values) => isSorted(values) && new Set(values).size > 1;
const sizeOf = (value) => (isNumber(value) ? Math.abs(value) : 0);

function labelsOf(keys, length) {
  const texts = keys.map((key) => wholeColumn(key).map((text) => text || "''"));
  return Array.from({ length }, (_, row) => texts.map((column) => column[row]).join(" · "));
}

function asLines({ rows, exact, isMinor }, keys, [first], { key, times }) {
  if (times.length < rows) return null;
  const told = keys.filter((other) => other !== key && isTold(other, times));
  const others = keys.filter((other) => other !== key && !told.includes(other));
  const [labels, moments] = [labelsOf(others, rows), labelsOf([key, ...told], rows)];
  // 2026-05 may be a month or a week, so the axis does not say which.
  const periods = key.values.every((value) => (value ?? "").length <= 7) && key.values;
  const timed = [...times.keys()].filter((row) => isNumber(times[row]));
  const identity = (row) => JSON.stringify(others.map(({ texts }) => texts[row]));
  const all = [...Map.groupBy(timed, identity).values()].map((own) => ({
    name: labels[own[0]],
    rows: own.sort((a, b) => times[a] - times[b]),
    size: own.reduce((sum, row) => sum + sizeOf(first.values[row]), 0),
  }));
  const series = all.sort((a, b) => b.size - a.size).slice(0, MOST_LINES);
  series.sort((a, b) => a.name.localeCompare(b.name)); // so that colours stay as estimates move
  const note = [
    all.length > series.length &&
      `The ${series.length} largest of ${count(all.length)} lines, by ${visible(first.name)}.`,
    told.length && `Point at it to read ${told.map(({ name }) => visible(name)).join(" and ")}.`,
    timed.length < rows && `It leaves out ${plural(rows - timed.length, "row")} with no time.`,
  ];
  const drawing = line(series, times, moments, periods, exact, isMinor);
  return { ...drawing, note: note.filter(Boolean).join(" ") };
}

/** Whether a key only names the time, or its weekday or hour, and so parts no lines. */
function isTold({ texts }, times) {
  const distinct = (values) => new Set(values.map((value) => JSON.stringify(value))).size;
  const names = (parts) => {
    const pairs = distinct(texts.map((text, row) => [parts[row], text]));
    return pairs === distinct(parts) && pairs === distinct(texts);
  };
  const dates = times.map((time) => new Date(time ?? NaN));
  const [days, hours] = [dates.map((at) => at.getUTCDay()), dates.map((at) => at.getUTCHours())];
  return distinct(texts) > 1 && [times, days, hours].some(names);
}

function asBars({ rows, exact, isMinor }, keys, measures) {
  const [first] = measures;
  const held = [...first.values.keys()];
  const isOrdered = [keys[0], ...measures].some(({ values }) => isRanking(values));
  if (!isOrdered && held.length < rows) return null;
  const isCut = rows > ALL_BARS;
  if (!isOrdered) held.sort((a, b) => sizeOf(first.values[b]) - sizeOf(first.values[a]));
  const shown = isCut ? held.slice(0, SOME_BARS) : held;
  const labels = labelsOf(keys, held.length);
  const which = isOrdered ? `first ${SOME_BARS}` : `${SOME_BARS} largest`;
  return {
    draw: (measure) => [bars(measure, shown, labels, exact, isMinor)],
    rows: shown,
    note: isCut && `The ${which} of ${plural(rows, "row")}.`,
  };
}
