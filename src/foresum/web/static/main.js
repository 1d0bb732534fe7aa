// The page's entry. The address's fragment names the job that is open, so a link shares it.
//
// editor.js takes the query, job.js follows the open job and has verdict.js, rows.js, plot.js and
// map.js draw it, and cluster.js keeps the side panel. api.js makes every call.

import { getWhenUp, post } from "./api.js";
import { refreshCluster, watchCluster } from "./cluster.js";
import { $, report, reporting } from "./dom.js";
import { asked, offer, showMistake } from "./editor.js";
import { OpenJob } from "./job.js";

let current = null;
let opening = new AbortController();

/** Shows that job, or none, and resolves when it has ended. */
const show = reporting(async (job) => {
  opening.abort();
  current?.close();
  $("welcome").hidden = Boolean(job);
  $("job").hidden = !job;
  if (!job) return;
  offer(job.request.sql);
  current = new OpenJob(job);
  await current.follow();
  await refreshCluster();
});

const navigate = reporting(async () => {
  const id = location.hash.slice(1);
  show(null);
  if (!id) return;
  opening = new AbortController();
  await show(await getWhenUp(`jobs/${encodeURIComponent(id)}`, opening.signal, report));
});

$("query").addEventListener("submit", async (event) => {
  event.preventDefault();
  $("run").disabled = true;
  try {
    const job = await post("jobs", asked());
    history.pushState(null, "", `#${job.id}`);
    show(job);
  } catch (error) {
    showMistake(error.message);
  }
  $("run").disabled = false;
});
addEventListener("hashchange", navigate);
addEventListener("hashchange", refreshCluster);

navigate();
watchCluster();
