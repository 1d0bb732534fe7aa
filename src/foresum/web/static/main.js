// The page's entry. The address's fragment names the job that is open, so a link shares it.
//
// editor.js and options.js take the query. job.js follows the open job, and has verdict.js,
// chart.js, rows.js, plot.js and map.js draw it. cluster.js and jobs.js keep the side panel.
// system.js shows the system tables. api.js makes every call.

import { getWhenUp, parseJob, submit } from "./api.js";
import { refreshCluster, watchCluster } from "./cluster.js";
import { $, report, reporting } from "./dom.js";
import { offer, showMistake } from "./editor.js";
import { OpenJob } from "./job.js";
import { submission } from "./options.js";
import { BLOCK } from "./pages.js";
import "./system.js";

const DOUBLE_CLICK_MS = 500;

let current = null;
let last = { body: "", at: -Infinity }; // the last submit
let opening = new AbortController();

/** Shows that job, or none, and resolves when it has ended. */
const show = reporting(async (job) => {
  opening.abort();
  current?.close();
  $("welcome").hidden = Boolean(job);
  $("job").hidden = !job;
  if (!job) return;
  offer(job);
  current = new OpenJob(job);
  await current.follow();
  await refreshCluster();
});

const navigate = reporting(async () => {
  const id = location.hash.slice(1);
  show(null);
  if (!id) return;
  opening = new AbortController();
  const path = `jobs/${encodeURIComponent(id)}`;
  await show(await getWhenUp(path, opening.signal, report, parseJob));
});

$("query").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [body, at] = [submission($("sql").value), event.timeStamp];
  if (body === last.body && at - last.at < DOUBLE_CLICK_MS) return;
  last = { body, at };
  const hadFocus = document.activeElement === $("run");
  $("run").disabled = true;
  try {
    const onWait = ({ message }) => showMistake(`Trying again: ${message}`);
    const job = await submit(body, BLOCK, onWait);
    history.pushState(null, "", `#${job.id}`);
    show(job);
  } catch (error) {
    showMistake(error.message);
  }
  $("run").disabled = false;
  if (hadFocus && document.activeElement === document.body) $("run").focus();
});
$("run").addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
addEventListener("hashchange", navigate);
addEventListener("hashchange", refreshCluster);

navigate();
watchCluster();
