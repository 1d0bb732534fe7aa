// What is said around an answer: its grade, what that means, and what the job is waiting on.

import { $, html, list, say } from "./dom.js";
import { count, credits, digits, percent, plural, seconds, visible } from "./format.js";
import { isPlan, isWrite, verbOf } from "./format.js";

const GRADES = { estimate: "Estimate", ready: "Ready", exact: "Exact" };
const EDITS = { insert: "inserted", delete: "deleted", truncate: "deleted" };
const IN_TRANSACTION =
  "It counts only if its Postgres transaction commits, which this job does not show.";
const GOING_ON = "Going on to the exact answer.";

/** `snapshot` is the one in the table, and `ready` the first ready one. Either may be missing. */
export function showVerdict({ request, progress, now, uncommitted }, snapshot, ready, isBroken) {
  const isRunning = progress.state === "running";
  const verdict = isWrite(request) ? ofWrite : ofQuery;
  const [colour, grade, words] = verdict(request, progress, snapshot, uncommitted);
  $("answer").dataset.grade = $("grade").dataset.grade = colour;
  say($("grade"), isRunning && !snapshot && progress.awaits === "turn" ? "In line" : grade);
  say($("meaning"), words);
  const waiting = outlook(progress, snapshot, isRunning && now?.behind);
  say($("waiting"), isBroken ? "The connection broke. Resuming…" : waiting);
  const spent = !(isRunning || snapshot) && progress.cost ? credits(progress.cost) : "";
  say($("clock"), isRunning && now?.elapsed ? clock(now) : spent);
  $("waiting").classList.toggle("problem", progress.state === "failed");
  $("cancel").hidden = !isRunning;
  $("progress").hidden = $("facts").hidden = !snapshot;
  $("tools").hidden = !snapshot || progress.state === "deleted";
  list($("notes"), snapshot && !snapshot.exact ? notes(snapshot) : [], (note) =>
    html("li", {}, note),
  );
  if (!snapshot) return;
  const { scanned, sampled, pruned, unread } = snapshot.chunks;
  const total = scanned + sampled + pruned + unread;
  Object.assign($("progress"), { max: total, value: scanned + pruned });
  const isLast = !isRunning && snapshot.version === progress.version;
  const facts = [
    `${count(scanned)} of ${plural(total, "chunk")} counted${sources(snapshot)}`,
    sampled && `${count(sampled)} sampled`,
    pruned && `${count(pruned)} pruned`,
    ready?.version < snapshot.version && `ready at ${seconds(ready.elapsed)}`,
    `${snapshot.exact ? "exact at" : "as of"} ${seconds(snapshot.elapsed)}`,
    credits((isLast && progress.cost) || snapshot.cost),
    snapshot.reused && "reused from an earlier job",
    snapshot.checked &&
      `files checked at ${new Date(snapshot.checked * 1000).toLocaleTimeString()}`,
  ];
  say($("facts"), facts.filter(Boolean).join(" · "));
}

/** Like the next, it gives the colour, the grade and what that means. */
function ofQuery(request, { state }, snapshot) {
  if (!snapshot) return ["none", state === "running" ? "Starting" : "No answer", ""];
  const grade = isPlan(request) ? "Plan" : GRADES[snapshot.grade];
  return [snapshot.grade, grade, meaning(request, snapshot)];
}

/** A write takes effect only when it is exact, whatever its early rows look like. */
function ofWrite(request, { state }, snapshot, isUncommitted) {
  const colour = snapshot && !snapshot.exact ? "estimate" : (snapshot?.grade ?? "none");
  if (state === "exact" || snapshot?.exact) {
    if (isUncommitted && verbOf(request) !== "copy") return [colour, "Staged", IN_TRANSACTION];
    const [edit, rows] = [EDITS[verbOf(request)], snapshot?.columns[0]?.values[0]];
    const words = edit && rows >= 0 ? `${plural(rows, "row")} ${edit}.` : "It has taken effect.";
    return [colour, "Done", words];
  }
  if (state === "running") return [colour, "Writing", "It has not taken effect yet."];
  return state === "deleted" ? [colour, "Unknown", ""] : [colour, "Not done", "Nothing was written."];
}

function clock({ elapsed, left, cost, is_late }) {
  const about = is_late
    ? "taking longer than expected"
    : left && `about ${count(Math.ceil(left))} s left`;
  return [`${count(Math.round(elapsed))} s so far`, about, credits(cost)].filter(Boolean).join(" · ");
}

function sources({ counted_from }) {
  const parts = Object.entries(counted_from ?? {});
  if (parts.length < 2) return parts.map(([source]) => ` from ${source}`).join("");
  return ` (${parts.map(([source, chunks]) => `${count(chunks)} from ${source}`).join(", ")})`;
}

/** What the answer says of its files, and what has become of its tables since. */
export function showFreshness(job, snapshot, tables) {
  const names = (job.tables ?? []).map((name) => name.toLowerCase());
  const own = snapshot && tables?.filter(({ name }) => names.includes(name.toLowerCase()));
  const since = (own ?? [])
    .filter(({ stale }) => stale)
    .map(({ name, stale }) => `${name} may differ from its files: ${stale}`);
  const warnings = new Set([...(snapshot?.stale ?? []), ...since]);
  if (snapshot?.absent?.length) warnings.add(`Workers not seen: ${snapshot.absent.join(", ")}`);
  say($("stale"), [...warnings].map(visible).join("\n"));
  const isCounted = ({ version }) => version === snapshot.table_version;
  const isBehind = own?.length && snapshot.table_version && !own.some(isCounted);
  const others = [...(isBehind ? ["The table"] : []), ...(job.changed ?? []).map(visible)];
  const changed = isWrite(job.request) ? [] : others; // to run one again would repeat it
  const notes = [
    snapshot?.moves > snapshot?.rehomed &&
      "It started again on its table's new version, so its earlier bounds are void.",
    ...changed.map((name) => `${name} has changed since this answer.`),
    changed.length && "Run it again to see.",
  ];
  say($("behind"), notes.filter(Boolean).join(" "));
}

function meaning({ sql, error, targets }, { exact, ready, confidence }) {
  if (isPlan({ sql })) return "The query has not run. Its figures are predictions.";
  if (exact) return "Every row is counted.";
  const target = Object.keys(targets).length ? "their targets" : `±${percent(error)}`;
  const claim = ready ? "Headline rows are within" : "Not yet known to be within";
  return `${claim} ${target}, at ${percent(confidence)} confidence.`;
}

function outlook({ state, message, version }, snapshot, behind) {
  if (state === "deleted") return "The job has been deleted.";
  const lines = [];
  if (behind) lines.push(`It is behind ${plural(behind, "job")}.`);
  else if (snapshot?.waiting_on) {
    const lead = state === "running" ? "Waiting on" : "Not ready";
    lines.push(`${lead}: ${visible(snapshot.waiting_on)}`);
  }
  if (snapshot && snapshot.version < version) lines.push("This is an earlier snapshot.");
  else if (state === "running") lines.push(message || (snapshot?.grade === "ready" && GOING_ON));
  else if (state === "cancelled") lines.push("The job was cancelled.");
  else if (state !== "exact") lines.push(`The job ${state}${message ? `: ${message}` : "."}`);
  return lines.filter(Boolean).join("\n");
}

function notes({ grade, rows, headline, in_doubt, contenders, unseen, omitted }) {
  const entering = contenders?.[0].values.length ?? 0;
  return [
    rows && "Beside a value, a bar shows its bounds, and the band behind that is the target.",
    headline.length < rows &&
      `Ready ${grade === "ready" ? "covers" : "will cover"} ${headline.length.toLocaleString()} ` +
        `of ${plural(rows, "row")}. The grey ones may miss the target.`,
    omitted &&
      `An early answer is cut at ${plural(rows, "row")}. It leaves out ` +
        `${plural(omitted, "more row")} seen so far, and the exact answer has them all.`,
    in_doubt.length && `${plural(in_doubt.length, "row")} marked ? may yet leave the answer.`,
    entering && `${plural(entering, "other row")} may yet enter it.`,
    unseen === null && "A group not yet seen may be of any size.",
    unseen && `A group not yet seen may hold ${digits(unseen * 100, 2)}% of the total.`,
  ].filter(Boolean);
}
