// Calls to the coordinator that served this page, and the token that they carry.

import { $, isOutage, say } from "./dom.js";

const SILENCE_MS = 5000; // a stream that is well speaks each second
const HUNG_MS = 10_000;
const RETRY_MS = 500;
const SUBMIT_MS = 60_000; // a statement must not be carried out long after it was asked for
const UNREACHABLE = { error: "Unavailable", message: "The coordinator cannot be reached." };
const MAY_WRITE = /(create|drop|insert|delete|truncate|alter)\b/i;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Its `name` is one of the API's errors. */
const failure = ({ error, message }) => Object.assign(new Error(message), { name: error });

function unreachable(error) {
  throw error.name === "AbortError" ? error : failure(UNREACHABLE);
}

async function request(path, options = {}) {
  const token = sessionStorage.getItem("token");
  const headers = { ...options.headers, ...(token && { Authorization: `Bearer ${token}` }) };
  const signal = options.patience ? AbortSignal.timeout(options.patience) : options.signal;
  const reply = await fetch(`v1/${path}`, { ...options, headers, signal }).catch(unreachable);
  if (reply.ok) return reply;
  const error = failure(await reply.json().catch(() => UNREACHABLE)); // a proxy may answer
  if (reply.status !== 403 || options.method) throw error;
  const hasNewToken = () => token !== sessionStorage.getItem("token");
  if (path !== "tables") {
    await request("tables"); // anyone who is known may list them
    if (!hasNewToken()) throw error;
  } else if (!hasNewToken()) await signIn(token ? error.message : "");
  return request(path, options);
}

/** `options` may have a `signal` that aborts the call, or the `patience` to give it, in ms. */
export const get = async (path, options, parse = JSON.parse) =>
  parse(await (await request(path, options)).text().catch(unreachable));

/** Waits for a coordinator that is starting or away, and calls `onWait` with each reason. */
export async function getWhenUp(path, signal, onWait, parse) {
  for (;;) {
    try {
      const limited = AbortSignal.any([signal, AbortSignal.timeout(HUNG_MS)]);
      return await get(path, { signal: limited }, parse);
    } catch (error) {
      signal.throwIfAborted();
      if (!isOutage(error)) throw error;
      onWait(error);
    }
    await pause(RETRY_MS);
  }
}

export const post = (path) => get(path, { method: "POST" }, String);

/** The last submit, unless its job is known. It outlasts a reload, as the editor's text does. */
const unsettled = () => JSON.parse(sessionStorage.getItem("unsettled"));
const keep = (submitted) => sessionStorage.setItem("unsettled", JSON.stringify(submitted));

function newId() {
  const bytes = [...crypto.getRandomValues(new Uint8Array(8))];
  return bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * Starts a job, trying again through an outage and calling `onWait` with each reason. A lost reply
 * may hide a job, so the same body keeps its id until the job is known. One that ends at once comes
 * with its `snapshot`, of up to `limit` rows.
 */
export async function submit(body, limit, onWait) {
  const { id, headers } = unsettled()?.body === body ? unsettled() : { id: newId(), headers: {} };
  for (const began = Date.now(); Date.now() - began < SUBMIT_MS; await pause(RETRY_MS)) {
    try {
      if (MAY_WRITE.test(body)) headers["Foresum-Since"] ??= await get("revision", {}, String);
      keep({ body, id, headers });
      const path = `jobs/${id}?snapshot=true&limit=${limit}`;
      const job = await get(path, { method: "PUT", body, headers }, parseJob);
      keep(null);
      return job;
    } catch (error) {
      if (!isOutage(error)) {
        keep({ body, id, headers: {} }); // to run it again is to go ahead at a new revision
        throw error;
      }
      onWait(error);
    }
  }
  throw new Error("The cluster has not confirmed this query. Run it again: it cannot start twice.");
}

/** A job, with `texts`: each member of its request, as the JSON that it came in. */
export function parseJob(json) {
  const tag = (word) => (word[0] === '"' ? `"s${word.slice(1)}` : `"n${word}"`);
  const untag = (word) => (word[1] === "s" ? `"${word.slice(2)}` : word.slice(2, -1));
  const members = Object.entries(JSON.parse(json.replace(STRING_OR_NUMBER, tag)).srequest);
  const texts = members.map(([name, value]) => [
    name.slice(1),
    JSON.stringify(value).replace(STRING_OR_NUMBER, untag),
  ]);
  const job = { ...JSON.parse(json), texts: Object.fromEntries(texts) };
  if (job.snapshot) job.snapshot = parseSnapshot(json, (reply) => reply.snapshot);
  return job;
}

/**
 * In pieces, as one buffer stops at 2 GB. Not `reply.blob()`: Chromium keeps a large one on disk,
 * and fails unless gigabytes are free.
 */
export async function getFile(path) {
  const reply = await request(path);
  const pieces = [];
  await reply.body.pipeTo(new WritableStream({ write: (piece) => void pieces.push(piece) }));
  return new Blob(pieces, { type: reply.headers.get("Content-Type") });
}

export const getSnapshot = (path, signal) => get(path, { signal }, parseSnapshot);

/** JavaScript rounds long numbers, so each column also gets `texts`: its values as written. */
function parseSnapshot(json, within = (reply) => reply) {
  const snapshot = within(JSON.parse(json));
  const quoted = json.replace(STRING_OR_NUMBER, (word) => (word[0] === '"' ? word : `"${word}"`));
  within(JSON.parse(quoted)).columns.forEach(({ type, values }, at) => {
    snapshot.columns[at].texts = /^decimal/.test(type) ? values.map(plainDigits) : values;
  });
  return snapshot;
}

/** A small decimal comes with an exponent. */
function plainDigits(text) {
  const [, sign, first, rest, places] = /^(-?)(\d)\.?(\d*)E-(\d+)$/.exec(text) ?? [];
  return places ? `${sign}0.${"0".repeat(places - 1)}${first}${rest}` : text;
}

/**
 * Follows a job from where it stands to its end, resuming after a break. It starts at the newest
 * version because another page, or this one before a reload, may have shown that already.
 * `on` has the callbacks `snapshot`, `progress` and `broken`.
 */
export async function follow({ id, progress, snapshot: answer }, limit, signal, on) {
  if (answer) {
    on.snapshot(answer);
    return on.progress(progress);
  }
  let after = Math.max(0, progress.version - 1);
  for (;;) {
    try {
      const path = `jobs/${id}/snapshots?after=${after}&limit=${limit}`;
      for await (const { event, data } of events(path, signal)) {
        signal.throwIfAborted();
        if (event === "failure") throw failure(JSON.parse(data));
        if (event === "snapshot") {
          const snapshot = parseSnapshot(data);
          after = snapshot.version;
          on.snapshot(snapshot);
        } else on.progress(JSON.parse(data));
        if (event === "end") return;
      }
    } catch (error) {
      signal.throwIfAborted();
      if (error.name === "NotFound") throw error;
    }
    on.broken();
    await pause(RETRY_MS);
  }
}

/** Server-sent events, read by hand since `EventSource` cannot send a token. */
async function* events(path, signal) {
  const stream = new AbortController();
  const watch = () => setTimeout(() => stream.abort(), SILENCE_MS);
  let timer = watch();
  try {
    const reply = await request(path, { signal: AbortSignal.any([signal, stream.signal]) });
    const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    for (let part; !(part = await reader.read()).done;) {
      clearTimeout(timer);
      timer = watch();
      const blocks = (rest + part.value).split("\n\n");
      rest = blocks.pop();
      for (const block of blocks) {
        const fields = block.split("\n").map((line) => /^(\w+): (.*)/s.exec(line).slice(1));
        yield Object.fromEntries(fields);
      }
    }
  } finally {
    clearTimeout(timer);
    stream.abort();
  }
}

/** Resolves once a token has been entered. All who are refused meanwhile share one dialog. */
function signIn(refusal) {
  say($("refusal"), refusal);
  if (!$("sign-in").open) $("sign-in").showModal();
  return new Promise((resolve) => $("sign-in").addEventListener("close", resolve, { once: true }));
}

$("sign-in").addEventListener("submit", (event) => {
  sessionStorage.setItem("token", $("token").value.trim());
  event.target.reset();
  $("sign-out").hidden = false;
});
$("sign-out").hidden = !sessionStorage.getItem("token");
$("sign-out").addEventListener("click", () => {
  sessionStorage.clear();
  location.reload();
});
