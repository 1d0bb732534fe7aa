// The list of jobs, newest first: anyone's or the user's own, searched, and a page at a time.
//
// An older page begins after a job, not at a count, so it stays still as new jobs arrive. Only the
// plain list and one with a running job are asked for again by themselves, as a search reads
// every job's text.

import { get, post } from "./api.js";
import { $, html, list, reporting } from "./dom.js";

const JOBS = 30;
const PATIENCE_MS = 10_000;
const TYPING_MS = 150;

let after = []; // the last job of each newer page
let last = null; // and of this one
let isSettled = false;
let turn = 0; // so that a late reply is dropped
let typing = 0;

export async function refreshJobs() {
  const [own, search, before] = [++turn, $("search").value.trim(), after.at(-1)];
  const query = new URLSearchParams({
    limit: JOBS + 1,
    ...($("mine").checked && { mine: true }),
    ...($("running").checked && { running: true }),
    ...(search && { search }),
    ...(before && { before: before.submitted, before_id: before.id }),
  });
  const found = await get(`jobs?${query}`, { patience: PATIENCE_MS });
  if (own !== turn) return;
  const jobs = found.slice(0, JOBS);
  last = jobs.at(-1);
  isSettled =
    Boolean(search || before) && jobs.every(({ progress }) => progress.state !== "running");
  [$("newer").disabled, $("older").disabled] = [!before, found.length <= JOBS];
  $("newer").hidden = $("older").hidden = !before && found.length <= JOBS;
  const isNarrowed = search || before || $("mine").checked || $("running").checked;
  $("jobs").dataset.none = isNarrowed ? "None match." : "None yet.";
  list($("jobs"), jobs.map(shownOf), jobItem);
  for (const link of $("jobs").querySelectorAll("a")) {
    link.setAttribute("aria-current", link.hash === location.hash);
  }
}

export const pollJobs = async () => isSettled || refreshJobs();

function shownOf({ id, user, submitted, request, progress }) {
  const date = new Date(submitted * 1000);
  const isToday = date.toDateString() === new Date().toDateString();
  const style = isToday ? { timeStyle: "short" } : { dateStyle: "medium" };
  const about = [date.toLocaleString([], style), user, request.label].filter(Boolean);
  return { id, sql: request.sql, about, state: progress.state, grade: gradeOf(progress) };
}

function gradeOf({ state, first_ready, version, awaits }) {
  if (state === "exact") return "exact";
  if (awaits === "turn") return "in line";
  if (first_ready) return "ready";
  return version ? "estimate" : "none";
}

function jobItem({ id, sql, about, state, grade }) {
  const words = new Set(grade === "in line" ? [grade] : [grade, state]);
  const standing = [...words].filter((word) => word !== "none").join(", ");
  const link = html(
    "a",
    { href: `#${id}`, title: sql, click: () => scrollTo(0, 0) }, // on a phone it is far above
    html("code", {}, sql),
    html(
      "p",
      { class: "quiet" },
      html("b", { "data-grade": grade }, standing),
      ` · ${about.join(" · ")}`,
    ),
  );
  const click = reporting(() => post(`jobs/${id}/cancel`).then(refreshJobs));
  const cancel = html("button", { click, title: "Cancel", "aria-label": `Cancel job ${id}` }, "×");
  return html("li", {}, link, state === "running" && cancel);
}

const turnTo = reporting((pages) => {
  [after, isSettled] = [pages, false];
  $("older").disabled = true; // until it is known where this page ends
  return refreshJobs();
});

$("older").addEventListener("click", () => turnTo([...after, last]));
$("newer").addEventListener("click", () => turnTo(after.slice(0, -1)));
for (const id of ["mine", "running"]) $(id).addEventListener("change", () => turnTo([]));
$("search").addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(turnTo, TYPING_MS, []);
});
