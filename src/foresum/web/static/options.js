// A job's options. Four have fields. Any other that an opened job had is carried into the next
// run, and is listed under the editor, where it can be dropped.
//
// Options are kept as the JSON that they came in: JavaScript would round a long integer, and turn
// the parameter 2.0 into 2.

import { $, html, list } from "./dom.js";
import { visible } from "./format.js";

const UNSAID = ["null", "false", "{}", "[]", '""'];
const DEFAULTS = { order: '"significance"', time_zone: '"UTC"' };

const fields = $("query").elements;
let carried = new Map();

/** `texts` has each member of a job's request, as JSON. */
export function restoreOptions(texts) {
  const { error, confidence, stop_when_ready, reuse } = texts;
  for (const [name, share] of Object.entries({ error, confidence })) {
    if (share) fields[name].value = Number((share * 100).toPrecision(12));
  }
  [fields.stop.checked, fields.reuse.checked] = [stop_when_ready === "true", reuse !== "false"];
  carried = new Map(fieldless(texts));
  showCarried();
}

/** Those of a job's options that have no field, and are not as by default. */
export function fieldless({ sql, error, confidence, stop_when_ready, reuse, ...others }) {
  const isSaid = ([name, text]) => ![...UNSAID, DEFAULTS[name]].includes(text);
  return Object.entries(others).filter(isSaid);
}

export const areCarried = (options) => JSON.stringify(options) === JSON.stringify([...carried]);

function showCarried() {
  list($("carried"), [...carried], ([name, text]) => {
    const click = () => carried.delete(name) && showCarried();
    const drop = html("button", { type: "button", click, "aria-label": `Drop ${name}` }, "×");
    return html("li", {}, html("code", { title: text }, visible(`${name} ${text}`)), drop);
  });
}

/** What is in the fields, as `restoreOptions` takes it. */
export const typedOptions = () => ({
  error: fields.error.value / 100,
  confidence: fields.confidence.value / 100,
  stop_when_ready: String(fields.stop.checked),
  reuse: String(fields.reuse.checked),
  ...Object.fromEntries(carried),
});

for (const field of [fields.error, fields.confidence]) {
  $("run").addEventListener("click", () => {
    const isShare = field.value > 0 && field.value < 100;
    field.setCustomValidity(isShare ? "" : "Give a percentage above 0 and below 100.");
  });
}

/** The body of a submit, as JSON. */
export function submission(sql) {
  const share = (field) => Number((field.value / 100).toPrecision(12));
  const own = JSON.stringify({
    sql,
    error: share(fields.error),
    confidence: share(fields.confidence),
    stop_when_ready: fields.stop.checked,
    reuse: fields.reuse.checked,
  });
  const others = [...carried].map(([name, text]) => `,${JSON.stringify(name)}:${text}`);
  return `${own.slice(0, -1)}${others.join("")}}`;
}
