// The job that is open: its stream of snapshots, and which rows of which one are shown.
//
// The stream brings the first rows of each snapshot, and pages.js fetches any others. A click moves
// from the page that was last asked for, not the one that is shown, so that none is lost.

import { follow, get, getFile, getWhenUp, pause, post } from "./api.js";
import { MOST_POINTS, drawChart, needsAllRows } from "./chart.js";
import { $, html, report, reporting, say } from "./dom.js";
import { count, isWrite, plural } from "./format.js";
import { showMap } from "./map.js";
import { BLOCK, PAGE, Pages } from "./pages.js";
import { drawPlot } from "./plot.js";
import { clearRows, showRows } from "./rows.js";
import { showFreshness, showVerdict } from "./verdict.js";

const TICK_MS = 1000;

export class OpenJob {
  #closing = new AbortController();
  #history = new Map(); // by version and without rows, for the plot
  #newest = null;
  #shown = null;
  #pinned = null; // an earlier version that was asked for
  #offset = 0; // of the page that was last asked for
  #charted = null; // the version in the chart
  #pages;
  #turn = 0; // counts what was asked to be shown, so that a late reply is dropped
  #isBroken = false;
  #isLate = false; // whether rows that were to be shown could not be fetched
  #tables = null; // the cluster's, as last heard of since this job was opened

  constructor(job) {
    const { signal } = this.#closing;
    this.job = job;
    this.#pages = new Pages(job.id, signal);
    clearRows();
    drawChart(null);
    say($("job-name"), `Job ${job.id}, by ${job.user}`);
    say($("job-sql"), job.request.sql);
    showMap(null);
    this.#draw();
    addEventListener("cluster", (event) => this.#hear(event.detail), { signal });
    $("cancel").onclick = reporting(() => post(`jobs/${job.id}/cancel`));
    const turnTo = reporting((row) => this.#turnTo(row));
    $("first").onclick = () => turnTo(0);
    $("earlier").onclick = () => turnTo(this.#offset - PAGE);
    $("later").onclick = () => turnTo(this.#offset + PAGE);
    $("last").onclick = () => turnTo(Infinity);
    $("jump").onsubmit = (event) => {
      event.preventDefault();
      turnTo($("row").value.replace(/\D/g, "") - 1);
      event.target.reset();
    };
    $("version").oninput = reporting(({ target }) => {
      this.#pinned = target.value === target.max ? null : target.valueAsNumber;
      return this.#show(0);
    });
    for (const button of $("tools").querySelectorAll("[data-format]")) {
      button.onclick = reporting(() => this.#download(button));
    }
  }

  close() {
    this.#turn++;
    this.#closing.abort();
  }

  /** Resolves when the job has ended. */
  async follow() {
    try {
      await this.#follow();
    } catch (error) {
      if (error.name !== "NotFound") throw error;
      this.#markDeleted();
    }
  }

  #markDeleted() {
    [this.job.progress.state, this.#isBroken] = ["deleted", false];
    showMap(null);
    this.#draw();
  }

  /** A job that has ended has no stream to tell of its deletion, so it is asked for. */
  async #hear(tables) {
    this.#tables = tables;
    this.#draw();
    if (this.#isLate) this.#showNewest();
    if (["running", "deleted"].includes(this.job.progress.state)) return;
    await get(`jobs/${this.job.id}`, { signal: this.#closing.signal }).then(
      ({ changed, progress }) => {
        this.job.changed = changed;
        this.job.progress.cost = progress.cost ?? this.job.progress.cost; // last bills come late
        this.#draw();
      },
      (error) => error.name === "NotFound" && this.#markDeleted(),
    );
  }

  async #follow() {
    this.#watchChunks();
    this.#watchClock();
    await follow(this.job, BLOCK, this.#closing.signal, {
      snapshot: (snapshot) => this.#receive(snapshot),
      progress: (progress) => {
        [this.job.progress, this.#isBroken] = [progress, false];
        this.#draw();
      },
      broken: () => {
        this.#isBroken = true;
        this.#draw();
      },
    });
    const path = `jobs/${this.job.id}/story`;
    showMap(await getWhenUp(path, this.#closing.signal, () => showMap(null)), true);
  }

  #receive(snapshot) {
    const from = (this.#newest?.version ?? 0) + 1;
    [this.#newest, this.#isBroken] = [snapshot, false];
    this.job.progress.version = Math.max(this.job.progress.version, snapshot.version);
    this.#pages.hold(snapshot);
    const columns = snapshot.columns.map(({ name, low, error }) => ({
      name,
      low: Boolean(low),
      error,
    }));
    this.#history.set(snapshot.version, { ...snapshot, columns, contenders: null });
    if (from === 1) this.#tables = null; // they may be older than its version
    if (this.#pinned) this.#draw();
    else this.#showNewest();
    if (isWrite(this.job.request)) return;
    this.#fetchSkipped(from, snapshot.version).catch(() => {}); // the plot can do without them
  }

  /** Or else the version that was asked for. A failure is tried again when the cluster is heard. */
  #showNewest() {
    this.#isLate = false;
    this.#show(this.#offset < this.#newest.rows ? this.#offset : 0).catch((error) => {
      this.#isLate = error.name !== "NotFound";
      report(error);
    });
  }

  async #fetchSkipped(from, to) {
    for (let version = from; version < to; version++) {
      this.#history.set(version, await this.#pages.fetch(version, 0, 0));
      if (this.#closing.signal.aborted) return;
      this.#draw();
    }
  }

  /** To the page that has this row, or else the nearest. */
  #turnTo(row) {
    const nearest = Math.max(0, Math.min(row, this.#shown.rows - 1));
    return this.#show(nearest - (nearest % PAGE));
  }

  async #show(offset) {
    const turn = ++this.#turn;
    const version = this.#pinned ?? this.#newest.version;
    this.#offset = offset;
    this.#drawPager();
    const snapshot = await this.#pages.page(version, offset).catch((error) => {
      if (turn === this.#turn) this.#offset = this.#shown?.offset ?? 0;
      throw error;
    });
    if (turn !== this.#turn) return;
    if (offset !== this.#shown?.offset) $("rows").scrollTop = 0;
    this.#shown = snapshot;
    this.#draw(); // first, as the width of the rows turns on the grade
    showRows(snapshot, this.job.request);
    if (version !== this.#charted) await this.#chart(version);
  }

  /** Never leaves another version's picture under this one's grade. */
  async #chart(version) {
    const isWanted = () => version === this.#shown.version && !this.#closing.signal.aborted;
    this.#charted = null;
    $("chart").classList.add("outdated");
    let snapshot = await this.#pages.block(version);
    if (needsAllRows(snapshot)) snapshot = await this.#pages.block(version, 0, MOST_POINTS);
    if (!isWanted()) return;
    this.#charted = version;
    drawChart(snapshot);
    $("chart").classList.remove("outdated");
  }

  #drawPager() {
    const [first, rows] = [this.#shown?.offset ?? 0, this.#shown?.rows ?? 0];
    const range = `${count(first + 1)} to ${count(Math.min(first + PAGE, rows))} of `;
    say($("range"), `${rows > PAGE ? range : ""}${plural(rows, "row")}`);
    $("pager").hidden = rows <= PAGE;
    $("first").disabled = $("earlier").disabled = !this.#offset;
    $("last").disabled = $("later").disabled = this.#offset + PAGE >= rows;
  }

  #draw() {
    this.#drawPager();
    const newest = this.#newest?.version ?? 0;
    Object.assign($("version"), {
      max: newest,
      value: this.#pinned ?? newest,
      disabled: newest < 2,
    });
    say($("version-name"), newest ? `Snapshot ${this.#shown?.version ?? 0} of ${newest}` : "");
    const history = [...this.#history.values()].sort((a, b) => a.version - b.version);
    const ready = history.find((snapshot) => snapshot.ready);
    showVerdict(this.job, this.#shown, ready, this.#isBroken);
    showFreshness(this.job, this.#shown, this.#tables);
    drawPlot(history, this.job.request.error, this.#shown?.version);
  }

  async #watchClock() {
    const { signal } = this.#closing;
    for (;;) {
      await pause(TICK_MS);
      if (this.job.progress.state !== "running" || signal.aborted) return;
      if (document.hidden) continue;
      this.job.now = await get(`jobs/${this.job.id}/outlook`, { signal }).catch(() => null);
      if (!signal.aborted) this.#draw();
    }
  }

  /** A story costs the planner time for each chunk, so a large one is asked for less often. */
  async #watchChunks() {
    for (let chunks = 0; ;) {
      await pause(200 + chunks / 10);
      if (this.job.progress.state !== "running" || this.#closing.signal.aborted) return;
      if (!document.hidden) chunks = await this.#fetchChunks().catch(() => chunks);
    }
  }

  async #fetchChunks() {
    const story = await get(`jobs/${this.job.id}/story`, { signal: this.#closing.signal });
    if (this.job.progress.state === "running") showMap(story); // or else the last is on its way
    return story.id.length;
  }

  async #download(button) {
    const [{ job, version, grade, stale }, { format }] = [this.#shown, button.dataset];
    button.disabled = true;
    try {
      const path = `jobs/${job}/snapshots/${version}/rows?format=${format}&allow_stale=true`;
      const file = await getFile(path);
      const href = URL.createObjectURL(file);
      const which = grade === "exact" ? grade : `${version}-${grade}`;
      const name = `${job}-${which}${stale.length ? "-stale" : ""}.${format}`;
      html("a", { href, download: name }).click();
      URL.revokeObjectURL(href);
    } finally {
      button.disabled = false;
    }
  }
}
