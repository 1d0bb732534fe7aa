// The query editor: a transparent textarea over a coloured copy of its text. The copy also
// underlines the place that an error points at.

import { $, html, say } from "./dom.js";
import { areCarried, fieldless, restoreOptions, typedOptions } from "./options.js";

const KEYWORDS = new Set(
  `all and as asc between by case cube desc distinct else end false filter from group having in
  inner interval is join left like limit not null offset on or order over partition qualify rollup
  select then true using when where with`.split(/\s+/),
);
/** The words that DuckDB does not take for a name wherever they stand. */
const RESERVED = new Set(
  `all analyse analyze and anti any array as asc asof asymmetric at authorization between bigint
  binary bit boolean both by case cast char character check coalesce collate collation column
  columns concurrently constraint create cross dec decimal default deferrable desc describe
  distinct do else end except exists extract false fetch float for foreign freeze from full
  generated glob group grouping grouping_id having ilike in initially inner inout int integer
  intersect interval into is isnull join lambda lateral leading left like limit map national
  natural nchar none not notnull null nullif numeric offset on only or order out outer overlaps
  overlay pivot pivot_longer pivot_wider placing position positional precision primary qualify
  real references returning right row select semi setof show similar smallint some struct
  substring summarize symmetric table tablesample then time timestamp to trailing treat trim
  true try_cast tuple union unique unpack unpivot using values varchar variadic verbose when
  where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces
  xmlparse xmlpi xmlroot xmlserialize xmltable`.split(/\s+/),
);
const TOKENS = /--.*|\/\*[^]*?\*\/|'[^']*'?|"[^"]*"?|\d[\w.]*|[\p{L}\w]+|\s+|[^]/gu;
const EXCERPT = /\nLINE (\d+): ([^\n]*)\n( *)\^+\s*$/;

const box = $("sql");
box.value = sessionStorage.getItem("draft") ?? "";
if (box.value) restoreOptions(JSON.parse(sessionStorage.getItem("options") ?? "{}"));
let kept = ""; // text that can be had again from the job list, and so may be replaced
let answered = { sql: "", options: [] }; // of the open job

function kindOf(token) {
  if (/^(--|\/\*)/.test(token)) return "comment";
  if (/^['\d]/.test(token)) return "literal";
  return KEYWORDS.has(token.toLowerCase()) ? "keyword" : "";
}

function paint(fault = -1) {
  const parts = [...box.value.matchAll(TOKENS)].map(({ 0: token, index }) => {
    const kind = index <= fault && fault < index + token.length ? "fault" : kindOf(token);
    return kind ? html("span", { class: kind }, token) : token;
  });
  sessionStorage.setItem("draft", box.value === kept ? "" : box.value);
  sessionStorage.setItem("options", JSON.stringify(typedOptions()));
  $("painted").replaceChildren(...parts, "\n");
  $("other-query").hidden = box.value === answered.sql && areCarried(answered.options);
}

/** The offset in the query that a message's caret is under, or -1. */
function placeOf(message) {
  const [, number, excerpt, indent] = EXCERPT.exec(message) ?? [];
  if (!number) return -1;
  const lines = box.value.replaceAll("\t", " ").split("\n");
  const [, dots, text] = /^(\.{3})?(.*?)(?:\.{3})?$/s.exec(excerpt); // a long line is cut
  const start = lines[number - 1]?.indexOf(text.replaceAll("\t", " ")) ?? -1;
  if (start < 0) return -1;
  const before = [...text].slice(0, indent.length - `LINE ${number}: ${dots ?? ""}`.length).join("");
  const above = lines.slice(0, number - 1).reduce((sum, line) => sum + line.length + 1, 0);
  return above + start + before.length;
}

export function showMistake(message) {
  const place = placeOf(message);
  say($("mistake"), message);
  box.setAttribute("aria-invalid", Boolean(message));
  paint(Math.min(place, box.value.trimEnd().length - 1));
  if (place < 0) return;
  box.focus();
  box.setSelectionRange(place, place);
}

/**
 * Shows a job's query and options, unless that would lose something that was typed and never run.
 * For as long as the editor holds anything else, the answer is headed by its own query.
 */
export function offer({ request, texts }) {
  const sql = request.sql.replace(/\r\n?/g, "\n"); // as a textarea holds it
  const restore = () => {
    box.value = kept = sql;
    restoreOptions(texts);
    showMistake("");
  };
  answered = { sql, options: fieldless(texts) };
  const options = answered.options.map(([name, text]) => `-- ${name} ${text}`);
  say($("answered"), [sql, ...options].join("\n"));
  $("restore").onclick = restore;
  if ([kept, sql, ""].includes(box.value)) restore();
  else showMistake("");
}

export function insert(name) {
  const isWord = [KEYWORDS, RESERVED].some((words) => words.has(name.toLowerCase()));
  const isPlain = /^[a-z_]\w*$/i.test(name) && !isWord;
  const quoted = isPlain ? name : `"${name.replaceAll('"', '""')}"`;
  const [last] = /[\p{L}\w"]*$/u.exec(box.value.slice(0, box.selectionStart));
  const gap = last && (KEYWORDS.has(last.toLowerCase()) ? " " : ", ");
  box.setRangeText(gap + quoted, box.selectionStart, box.selectionEnd, "end");
  box.focus();
  paint();
}

box.addEventListener("input", () => paint());
$("query").addEventListener("input", ({ target }) => target === box || paint());
$("carried").addEventListener("click", () => paint());
box.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) $("run").click();
});
paint();
