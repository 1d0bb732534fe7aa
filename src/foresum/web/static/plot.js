// Error against time: for each measure, its widest bound among the headline rows.
//
// The scale is logarithmic, between a rail for "unbounded" above and one for "exact" below. A
// snapshot stands until the next one, so lines are steps.

import { $, colourOf, legendItem, svg } from "./dom.js";
import { percent, plural, seconds, visible } from "./format.js";

const [LEFT, RIGHT] = [58, 328];
const [OPEN, TOP, BOTTOM, EXACT] = [10, 28, 128, 148];

/** `history` is snapshots in order of version, and `shown` is the version in the table. */
export function drawPlot(history, target, shown) {
  const measures = history.length ? [...history[0].columns.entries()].filter(([, c]) => c.low) : [];
  const errors = history.flatMap(({ columns }) => columns.map(({ error }) => error));
  const powers = [target, ...errors.filter((error) => error > 0)].map(Math.log10);
  const least = Math.max(Math.floor(Math.min(...powers) - 0.1), Math.floor(powers[0]) - 3);
  const most = Math.min(Math.ceil(Math.max(...powers) + 0.1), 2);
  const end = history.at(-1)?.elapsed || 1;
  const x = (time) => LEFT + ((RIGHT - LEFT) * time) / end;
  const y = (error) => {
    if (!error) return error === 0 ? EXACT : OPEN;
    const height = Math.min(1, Math.max(0, (Math.log10(error) - least) / (most - least)));
    return BOTTOM - (BOTTOM - TOP) * height;
  };
  const rule = (height, kind, label) => [
    svg("path", { class: kind, d: `M${LEFT} ${height}H${RIGHT}` }),
    svg("text", { x: LEFT - 6, y: height + 3, "text-anchor": "end" }, label),
  ];
  const stride = Math.ceil((most - least) / 4);
  const decades = Array.from(
    { length: (most - least) / stride + 1 },
    (_, at) => most - at * stride,
  );
  const lines = measures.map(([place], at) => {
    const points = history.map(({ elapsed, columns, version }) => ({
      cx: x(elapsed),
      cy: y(columns[place].error),
      r: version === shown ? 4 : 2,
    }));
    const d = points.map(({ cx, cy }, step) => (step ? `H${cx}V${cy}` : `M${cx} ${cy}`)).join("");
    const dots = points.map((point) => svg("circle", point));
    return svg("g", { class: "line", "--colour": colourOf(at) }, svg("path", { d }), ...dots);
  });
  const times = [0.5, 1].map((share) => {
    const place = { x: x(end * share), y: EXACT + 17, "text-anchor": share < 1 ? "middle" : "end" };
    return svg("text", place, seconds(end * share));
  });
  const met = {
    class: "met",
    x: LEFT,
    y: y(target),
    width: RIGHT - LEFT,
    height: EXACT - y(target),
  };
  $("plot").replaceChildren(
    svg("rect", met),
    ...rule(OPEN, "rail", "∞"),
    ...decades.flatMap((power) => rule(y(10 ** power), "grid", percent(10 ** power))),
    ...rule(EXACT, "rail", "exact"),
    ...(history.length ? times : []),
    ...lines,
  );
  $("plot").setAttribute(
    "aria-label",
    `The widest bounds in ${plural(history.length, "snapshot")}`,
  );
  $("series").replaceChildren(
    ...measures.map(([, { name }], at) => legendItem(colourOf(at), visible(name))),
    legendItem("var(--band)", `within ±${percent(target)}`),
  );
}
