// Numbers and bounds in words. Margins follow the same rules as in the command's tables.

const CONTROLS = /[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]/g;
const [LOPSIDED, SMALL_MARGIN] = [3, 0.02];

export const isNumber = (value) => typeof value === "number";
export const count = (number) => number.toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const digits = (number, most, roundingMode) =>
  number.toLocaleString("en", { maximumSignificantDigits: most, roundingMode });
export const compact = (number) => number.toLocaleString("en", { notation: "compact" });
export const percent = (share) => `${digits(share * 100, 5)}%`;
export const credits = (cost) => `${digits(cost, 2)} credits`;
export const seconds = (time) =>
  time < 1 ? `${digits(time * 1000, 3)} ms` : `${digits(time, 3)} s`;

const WRITES = ["create", "drop", "insert", "delete", "truncate", "alter", "copy"];

export const verbOf = ({ sql }) =>
  /^(?:[\s;]|--.*|\/\*(?:[^*]|\*(?!\/))*\*\/)*(\w*)/.exec(sql)[1].toLowerCase();
export const isPlan = (request) => verbOf(request) === "explain";
export const isWrite = (request) => WRITES.includes(verbOf(request));

/** Characters that would hide or reorder text are spelt out. */
export const visible = (text) =>
  text.replace(CONTROLS, (mark) => `\\u${mark.charCodeAt(0).toString(16).padStart(4, "0")}`);

/** A value with every digit, given the text that it came as. */
export function whole(text) {
  if (text === null) return "NULL";
  if (typeof text !== "object") return visible(String(text));
  if (Array.isArray(text)) return `[${text.map(whole).join(", ")}]`;
  return `{${Object.entries(text)
    .map((pair) => pair.map(whole).join(": "))
    .join(", ")}}`;
}

/** A column's values, whole. Times leave out the zeros at the end that all of them have. */
export function wholeColumn({ type, texts }) {
  let shown = texts.map(whole);
  for (const zeros of /^timestamp/.test(type) ? [/\.0+(?=$|[Z+-])/, / 00:00:00$/] : []) {
    if (shown.every((text) => text === "NULL" || zeros.test(text))) {
      shown = shown.map((text) => text.replace(zeros, ""));
    }
  }
  return shown;
}

export const withCommas = (text) => text.replace(/(?<=^-?\d+)(?=(\d{3})+\b)/g, ",");

function exponential(value, figures, roundingMode) {
  const size = { minimumSignificantDigits: figures, maximumSignificantDigits: figures };
  const text = value.toLocaleString("en", { notation: "scientific", ...size, roundingMode });
  return text.replace(/E(-?)/, (_, sign) => `e${sign || "+"}`);
}

/** Here and below, `roundingMode` is "floor" for a lower bound and "ceil" for an upper one. */
export function rounded(value, roundingMode) {
  if (!isNumber(value)) return whole(value);
  const size = Math.abs(value);
  if (size >= 1e21 || (size && size < 1e-6)) return exponential(value, 4, roundingMode);
  if (size < 1000) return digits(value, 4, roundingMode);
  return value.toLocaleString("en", { maximumFractionDigits: 0, roundingMode });
}

/** To so many figures, with K, M, B or T for thousands, millions, billions or trillions. */
export function brief(value, figures, roundingMode) {
  if (!isNumber(value)) return whole(value);
  const size = Math.abs(value);
  if (size >= 1e15 || (size && size < 1e-6)) return exponential(value, figures, roundingMode);
  const integers = String(Math.trunc(size)).length;
  if (size < 1e4) return digits(value, Math.max(figures, integers), roundingMode);
  const style = { notation: "compact", maximumSignificantDigits: figures, roundingMode };
  return value.toLocaleString("en", style);
}

/** An estimate has no more figures than the least margin that is shown, 0.1%, leaves it. */
export const estimated = (value, roundingMode) =>
  Math.abs(value) >= 1e6 ? brief(value, 4, roundingMode) : rounded(value, roundingMode);

/** What stands beside an estimate, which `show` has rounded. A null bound is unlimited. */
export function margin(value, low, high, show = estimated) {
  if (low === null && high === null) return "± ?";
  const [least, most] = [estimated(low, "floor"), estimated(high, "ceil")];
  const isShown = (bound, mode) => bound === value && show(value, mode) === show(value);
  if (low === null) return isShown(high, "ceil") ? "or less" : `≤ ${most}`;
  if (high === null) return isShown(low, "floor") ? "or more" : `≥ ${least}`;
  if ([value, low, high].every(isNumber)) {
    const wider = Math.max(value - low, high - value);
    if (!wider) return "± 0";
    const [nearer, share] = [Math.min(value - low, high - value), wider / Math.abs(value)];
    const isLopsided = wider > LOPSIDED * nearer && share > SMALL_MARGIN;
    if (share <= 1 && !isLopsided) return `± ${Math.ceil(share * 1000) / 10}%`;
  }
  return `${least} to ${most}`;
}
