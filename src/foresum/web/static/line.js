// One measure against time: a line for each series, in a band from one bound to the other.
//
// The SVG is a square that CSS stretches, and the labels are HTML, so text keeps its size at any
// width. A line is broken where a bucket is missing, since nothing is known there.

import { colourOf, html, legendItem, say, svg } from "./dom.js";
import { brief, isNumber, margin } from "./format.js";
import { MOST_TICKS, timeTicks, valueScale } from "./scale.js";

const SIDE = 1000;
const GAP = 1.5; // times the least step
const MOST_DOTS = 100;

const amount = (value, roundingMode) => brief(value, 4, roundingMode);

/**
 * Each of `series` has a `name`, and its `rows` in order of time. `moments` are times as text.
 * `periods`, if given, label the axis in place of dates.
 */
export function line(series, times, moments, periods, isExact, isMinor) {
  const all = series.flatMap(({ rows }) => rows);
  const instants = [...new Set(all.map((row) => times[row]))].sort((a, b) => a - b);
  const steps = instants.slice(1).map((time, at) => time - instants[at]);
  const step = Math.min(...steps);
  const [from, to] = [instants[0], instants.at(-1)];
  const across = (time) => (time - from) / (to - from || 1);

  /** The runs of rows that have a value, and no gap between them. An open bound stands alone. */
  function runsOf(rows, { values, low, high }) {
    const runs = [];
    const isBounded = (row) => isExact || (low[row] !== null && high[row] !== null);
    const joins = (a, b) => times[b] - times[a] <= GAP * step && [a, b].every(isBounded);
    for (const row of rows.filter((row) => isNumber(values[row]))) {
      const last = runs.at(-1);
      if (last && joins(last.at(-1), row)) last.push(row);
      else runs.push([row]);
    }
    return runs;
  }

  function trace({ rows }, place, measure, { at, ends }) {
    const { values } = measure;
    const point = (row, share) => `${SIDE * across(times[row])} ${SIDE * (1 - share)}`;
    const edge = (run, side) => run.map((row) => point(row, ends(row)[side]));
    const runs = runsOf(rows, measure);
    const path = (kind, parts) => svg("path", { class: kind, d: parts.join("") });
    const bands = runs.map((run) => `M${[...edge(run, 1), ...edge(run, 0).reverse()].join("L")}Z`);
    const points = runs.map((run) => run.map((row) => point(row, at(values[row]))));
    const dots = points.filter((run) => run.length === 1 || all.length <= MOST_DOTS).flat();
    const uncovered = runs.flat().filter(isMinor);
    return svg(
      "g",
      { "--colour": colourOf(place) },
      !isExact && path("band", bands),
      path(
        "trace",
        points.map((run) => `M${run.join("L")}`),
      ),
      path(
        "dots",
        dots.map((dot) => `M${dot}h0`),
      ),
      path(
        "uncovered",
        uncovered.map((row) => `M${point(row, at(values[row]))}h0`),
      ),
    );
  }

  /** In words, each series at one time. */
  function reading(time, { values, low, high }) {
    const found = series.map(({ name, rows }) => [name, rows.find((row) => times[row] === time)]);
    const present = found.filter(([, row]) => row !== undefined);
    const beside = (row) => margin(values[row], low[row], high[row], amount);
    const words = present.map(([name, row]) =>
      [name, amount(values[row]), !isExact && beside(row).replace(/.* to .*/, "($&)")]
        .filter(Boolean)
        .join(" ")
        .replaceAll(" ", "\u00a0"),
    );
    return `${moments[present[0][1]]}: ${words.join(", ")}`;
  }

  function draw(measure) {
    const scale = valueScale(measure, all, false);
    const largest = Math.max(...scale.ticks.map(Math.abs));
    const figures = Math.min(17, Math.max(1, Math.ceil(Math.log10(largest / scale.step)) + 1));
    const [readout, cursor] = [
      html("p", { class: "readout quiet" }),
      html("span", { class: "cursor" }),
    ];
    const read = (time) => {
      say(readout, reading(time, measure));
      cursor.style.setProperty("--at", across(time));
    };
    const point = ({ clientX, currentTarget }) => {
      const { left, width } = currentTarget.getBoundingClientRect();
      const distance = (time) => Math.abs(across(time) - (clientX - left) / width);
      read(instants.reduce((best, time) => (distance(time) < distance(best) ? time : best)));
    };
    const rules = scale.ticks.map((tick) => `M0 ${SIDE * (1 - scale.at(tick))}H${SIDE}`);
    const picture = svg(
      "svg",
      { viewBox: `0 0 ${SIDE} ${SIDE}`, preserveAspectRatio: "none", "aria-hidden": true },
      svg("path", { class: "rules", d: rules.join("") }),
      ...series.map((one, place) => trace(one, place, measure, scale)),
    );
    const levels = scale.ticks.toReversed().map((tick) => html("li", {}, brief(tick, figures)));
    const stride = Math.ceil(instants.length / MOST_TICKS);
    const ticks = periods
      ? instants.filter((_, at) => !(at % stride)).map((at) => [at, periods[times.indexOf(at)]])
      : timeTicks(from, to);
    const dates = ticks.map(([time, text]) => html("li", { "--at": across(time) }, text));
    read(to);
    return [
      html(
        "div",
        { class: "axes" },
        html("ul", { class: "levels" }, ...levels),
        html("div", { class: "field", pointermove: point, pointerdown: point }, picture, cursor),
        html("ul", { class: "dates" }, ...dates),
      ),
      readout,
    ];
  }

  const legend = series.map(({ name }, place) => name && legendItem(colourOf(place), name));
  return { draw, rows: all, legend: legend.filter(Boolean) };
}
