// Where numbers fall on a chart's axis, as shares of its length, so that CSS can size the chart.

import { isNumber } from "./format.js";

const [MINUTE, HOUR, DAY] = [60e3, 3600e3, 86_400e3];
const STEPS = [1, 10, 100, 1e3, 1e4, MINUTE, 5 * MINUTE, 15 * MINUTE, HOUR, 3 * HOUR, 6 * HOUR];
STEPS.push(12 * HOUR, DAY, 2 * DAY, 7 * DAY, 14 * DAY);
const MONTHS = [1, 2, 3, 6, 12, 24, 60, 120, 240, 1200, 24_000];
export const MOST_TICKS = 5;

/**
 * The scale of these rows of a measure. It makes room for their bounds, but no more than the
 * largest value on either side, lest one wild bound flatten the rest. `ends` gives the places of a
 * row's bounds. One that is unlimited, or beyond that room, is at the edge.
 */
export function valueScale({ values, low, high }, rows, withZero) {
  const known = (column) => rows.map((row) => column[row]).filter(isNumber);
  const shown = [...known(values), ...(withZero ? [0] : [])];
  const room = Math.max(...shown.map(Math.abs));
  let from = Math.max(Math.min(...shown, ...known(low)), Math.min(...shown) - room);
  let to = Math.min(Math.max(...shown, ...known(high)), Math.max(...shown) + room);
  if (!(from < to)) [from, to] = room > 0 ? [from - room / 10, to + room / 10] : [0, 1];
  const power = 10 ** Math.floor(Math.log10((to - from) / 4));
  const step = [1, 2, 5, 10].map((times) => times * power).find((size) => size * 4 >= to - from);
  const [first, last] = [Math.floor(from / step), Math.ceil(to / step)];
  if (!withZero) [from, to] = [first * step, last * step];
  const at = (value) => Math.min(1, Math.max(0, (value - from) / (to - from)));
  const ends = (row) => [
    isNumber(low[row]) ? at(low[row]) : 0,
    isNumber(high[row]) ? at(high[row]) : 1,
  ];
  const ticks = Array.from({ length: last - first + 1 || 0 }, (_, n) => (first + n) * step);
  return { at, ends, ticks, step };
}

/** Round times from `from` to `to`, each with its label. */
export function timeTicks(from, to) {
  const step = STEPS.find((size) => size * MOST_TICKS >= to - from);
  const times = step ? multiples(from, to, step) : monthStarts(from, to);
  const day = { month: "short", day: "numeric" };
  const clock = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  const styleOf = (time) => {
    if (!step) return { month: "short", year: "numeric" };
    if (time % DAY === 0) return day;
    if (step >= MINUTE) return clock;
    return { ...clock, second: "2-digit", fractionalSecondDigits: step < 1e3 ? 3 : undefined };
  };
  return times.map((time) => [
    time,
    new Date(time).toLocaleString("en", { timeZone: "UTC", ...styleOf(time) }),
  ]);
}

function multiples(from, to, step) {
  const [first, last] = [Math.ceil(from / step), Math.floor(to / step)];
  return Array.from({ length: last - first + 1 }, (_, n) => (first + n) * step);
}

function monthStarts(from, to) {
  const monthOf = (date) => date.getUTCFullYear() * 12 + date.getUTCMonth();
  const [first, last] = [monthOf(new Date(from - 1)) + 1, monthOf(new Date(to))];
  const stride = MONTHS.find((size) => size * MOST_TICKS > last - first) ?? MONTHS.at(-1);
  return multiples(first, last, stride).map((month) => new Date(0).setUTCFullYear(0, month));
}
