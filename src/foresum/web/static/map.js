// The map of a job's chunks: a square for each, in reading order, on a canvas that they just fill.
//
// A colouring deals chunks into named bins. The legend is those bins with their counts, so all
// that colour says is also there in words.

import { $, legendItem, say } from "./dom.js";
import { count, digits, visible } from "./format.js";

const LARGEST_SIDE = 26;
const SHAPE = 0.55; // the height of the map, over its width
const [OPEN, UNSCANNED] = [["running", "waiting"], "not scanned"];
const STATES = ["scanned", ...OPEN, UNSCANNED, "pruned"];
const CLASSES = ["fast", "standard", "slow", "cheap"];
const TIERS = [
  [10, "over 10 × the mean"],
  [2, "2 to 10 ×"],
  [0.5, "½ to 2 ×"],
  [-Infinity, "under ½ ×"],
];

/** Each gives a chunk's bin: its place in the legend, its name and its CSS colour. */
const COLOURINGS = {
  state({ state }) {
    return [10 + STATES.indexOf(state), state, `var(--${state === UNSCANNED ? "waiting" : state})`];
  },
  machine(chunk) {
    if (chunk.state !== "scanned" || !chunk.machine) return COLOURINGS.state(chunk);
    const known = CLASSES.indexOf(chunk.machine);
    return [known, chunk.machine, classColour(chunk.machine)];
  },
  significance({ state, weight }) {
    if (state === "pruned") return COLOURINGS.state({ state });
    if (weight === null) return [9, "not ranked", "var(--waiting)"];
    const tier = TIERS.findIndex(([least]) => weight > least);
    return [tier, TIERS[tier][1], `var(--tier-${tier})`];
  },
};

const canvas = $("map");
let chunks = [];
let layout = { shown: [], side: 1, across: 1 };

export const classColour = (name) => `var(--${CLASSES.includes(name) ? name : "scanned"})`;

/** `story` is the reply of `/story`, or null for none. Once a job has ended, no chunk waits. */
export function showMap(story, hasEnded = false) {
  const stateOf = (state) => (hasEnded && OPEN.includes(state) ? UNSCANNED : state);
  const sizes = story?.significance ?? [];
  const finite = sizes.filter(Number.isFinite);
  const mean = finite.reduce((sum, size) => sum + size, 0) / finite.length || 1;
  chunks = sizes.map((size, at) => ({
    path: story.path[at],
    state: stateOf(story.state[at]),
    machine: story.machine[at],
    weight: size === null ? null : Number(size) / mean,
  }));
  draw();
}

function draw() {
  const merit = ({ state, weight }) => (state === "pruned" ? -2 : (weight ?? -1));
  const isRanked = $("map-order").value === "significance";
  const shown = isRanked ? chunks.toSorted((a, b) => merit(b) - merit(a) || 0) : chunks;
  const width = Math.round(canvas.clientWidth * devicePixelRatio);
  const fitting = Math.floor(width * Math.sqrt(SHAPE / shown.length));
  const side = Math.max(2, Math.min(fitting, Math.round(LARGEST_SIDE * devicePixelRatio)));
  const across = Math.max(1, Math.floor(width / side));
  const gap = side < 5 ? 0 : Math.ceil(side / 12);
  layout = { shown, side, across };
  Object.assign(canvas, { width, height: Math.max(1, Math.ceil(shown.length / across)) * side });

  const bins = new Map();
  shown.forEach((chunk, at) => {
    const [place, name, colour] = COLOURINGS[$("map-colour").value](chunk);
    if (!bins.has(name)) bins.set(name, { place, name, colour, squares: [] });
    bins.get(name).squares.push([(at % across) * side, Math.floor(at / across) * side]);
  });
  const pen = canvas.getContext("2d");
  const legend = [...bins.values()].sort((a, b) => a.place - b.place);
  for (const { colour, squares } of legend) {
    canvas.style.color = colour; // a canvas knows no CSS variables, so have this one worked out
    pen.fillStyle = getComputedStyle(canvas).color;
    for (const [x, y] of squares) pen.fillRect(x, y, side - gap, side - gap);
  }
  $("map-legend").replaceChildren(
    ...legend.map((bin) => legendItem(bin.colour, `${bin.name} ${count(bin.squares.length)}`)),
  );
}

function describe({ offsetX, offsetY }) {
  const { shown, side, across } = layout;
  const [x, y] = [offsetX, offsetY].map((at) => Math.floor((at * devicePixelRatio) / side));
  const chunk = x < across && shown[y * across + x];
  if (!chunk) return "";
  const where = chunk.machine ? ` on a ${chunk.machine} machine` : "";
  const rank = chunk.weight === null ? "" : `, ${digits(chunk.weight, 2)} × the mean significance`;
  return `${visible(chunk.path)}: ${chunk.state}${where}${rank}`;
}

canvas.addEventListener("pointermove", (event) => say($("map-detail"), describe(event)));
canvas.addEventListener("pointerleave", () => say($("map-detail"), ""));
$("map-order").addEventListener("change", draw);
$("map-colour").addEventListener("change", draw);
addEventListener("resize", draw);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", draw);
