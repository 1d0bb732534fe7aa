// The side panel: the pool, the tables and the jobs, asked for again every few seconds.
// Each time that the cluster answers, the window gets a `cluster` event, whose detail is the tables.

import { get, pause } from "./api.js";
import { $, html, isOutage, list, report } from "./dom.js";
import { insert } from "./editor.js";
import { compact, count, digits, plural, seconds, visible } from "./format.js";
import { pollJobs, refreshJobs } from "./jobs.js";
import { classColour } from "./map.js";

const EVERY_MS = 2000;
const PATIENCE_MS = 10_000;
const MOST_NAMED = 5;
const SAMPLES = { stored: "sampled", building: "sampling…", none: "no samples" };

const opened = new Map(); // the columns of each open table, which stays open as it grows
let others = null; // the other coordinators' URLs, by name

const quiet = (...parts) => html("p", { class: "quiet" }, parts.filter(Boolean).join(" · "));
const problem = (text) => html("p", { class: "problem" }, text);

export async function watchCluster() {
  for (;;) {
    if (!document.hidden) await refresh(pollJobs);
    await pause(EVERY_MS);
  }
}

export const refreshCluster = () => refresh(refreshJobs);

async function refresh(listJobs) {
  const ask = (path) => get(path, { patience: PATIENCE_MS });
  await Promise.all([
    ask("pool").then(showPool),
    ask("tables").then(showTables),
    listJobs(),
    others ?? ask("coordinators").then((urls) => (others = urls)),
  ]).then(
    () => showOthers(false),
    (error) => {
      $("pool").replaceChildren(problem(error.message));
      showOthers(isOutage(error));
    },
  );
}

/** A page may call only the coordinator that served it. If that is lost, it links to the rest. */
function showOthers(isLost) {
  const links = Object.entries(others ?? {}).map(([name, url]) => [
    name,
    `${url}/${location.hash}`,
  ]);
  $("elsewhere").hidden = !(isLost && links.length);
  list($("others"), links, ([name, href]) => html("a", { href }, visible(name)));
}

function showTables(tables) {
  const items = tables.map(({ checked, version, bytes, ...shown }) => shown);
  list($("tables"), items, tableItem);
  dispatchEvent(new CustomEvent("cluster", { detail: tables }));
}

function showPool(pool) {
  const backlog = (worker) => worker.early_backlog + worker.sweep_backlog;
  const byPrice = pool.workers.toSorted((a, b) => b.machine.price - a.machine.price);
  const classes = [...Map.groupBy(byPrice, ({ machine }) => machine.name)].map(
    ([name, workers]) => {
      const [value, max] = [workers.filter(backlog).length, workers.length];
      const meter = html("progress", { value, max, "--colour": classColour(name) });
      return html("label", { class: "load" }, name, meter, html("span", {}, `${value}/${max}`));
    },
  );
  const longest = Math.max(0, ...pool.workers.map(backlog));
  const down = Object.keys(pool.coordinators).filter((name) => !pool.coordinators[name]);
  const absent = pool.absent ?? [];
  const more = absent.length > MOST_NAMED ? " and more" : "";
  const names = visible(absent.slice(0, MOST_NAMED).join(", ")) + more;
  $("pool").replaceChildren(
    html("p", {}, `${count(pool.busy_workers)} of ${plural(pool.workers.length, "worker")} busy`),
    ...classes,
    quiet(`Credits an hour: ${digits(pool.busy_price, 4)} of ${digits(pool.price, 4)}`),
    quiet(`${plural(pool.running_jobs, "job")} running`, longest && `${seconds(longest)} queued`),
    problem(down.length ? `Not fit: ${down.join(", ")}` : ""),
    problem(names && `${plural(absent.length, "worker")} absent: ${names}`),
  );
}

function tableItem(table) {
  const columns = opened.get(table.name) ?? html("ul", { class: "columns" });
  const entry = (name, type) =>
    html(
      "li",
      {},
      html("button", { click: () => insert(name) }, visible(name), html("small", {}, type)),
    );
  const load = async ({ target }) => {
    if (!target.open) return opened.delete(table.name);
    opened.set(table.name, columns);
    const types = await get(`tables/${encodeURIComponent(table.name)}/columns`);
    list(columns, Object.entries(types), (pair) => entry(...pair));
  };
  const toggle = (event) => load(event).catch(report);
  const state = opened.has(table.name) ? { toggle, open: "" } : { toggle };
  const kind =
    table.source === null ? ["lookup"] : [plural(table.chunks, "chunk"), SAMPLES[table.samples]];
  const rows = table.rows === 1 ? "1 row" : `${compact(table.rows ?? 0)} rows`;
  const summary = html(
    "summary",
    {},
    visible(table.name),
    table.view ? quiet("view") : quiet(rows, ...kind),
  );
  const warnings = table.warnings.map((warning) => quiet(warning));
  return html(
    "li",
    {},
    html("details", state, summary, ...warnings, columns),
    problem(table.problem),
  );
}
