export const MIN_DATED_WINDOW_MILLIS = 6 * 3600 * 1000;
const AMBIGUOUS_TEXT = /^$|^NULL$|^["\s]|\s$|\s\s|\p{Cc}/u;
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const PERCENT_FORMAT = new Intl.NumberFormat("en", { style: "percent", maximumSignificantDigits: 2 });
const BOUND_FORMAT = new Intl.NumberFormat("en", { style: "percent", maximumFractionDigits: 2, roundingMode: "ceil" });

export const formatCompact = (number) => COMPACT_FORMAT.format(number);
export const formatPercent = (fraction) => PERCENT_FORMAT.format(fraction);
/** Rounds up, so that a bound never looks tighter than it is. */
export const formatBound = (fraction) => BOUND_FORMAT.format(fraction);
export const formatTime = (time) => new Date(time).toISOString().slice(11, 19);
export const formatDate = (time) => new Date(time).toISOString().slice(0, 10);

/** Includes the start's date unless it is today, and both dates if the window is so long that its times alone are ambiguous. */
export function formatWindow(start, end) {
  const isLong = new Date(end) - new Date(start) >= MIN_DATED_WINDOW_MILLIS;
  const formatBoundary = (time, hasDate) => (hasDate ? `${formatDate(time)} ${formatTime(time)}` : formatTime(time));
  return `${formatBoundary(start, isLong || formatDate(start) !== formatDate(Date.now()))} – ${formatBoundary(end, isLong)}`;
}

export const formatCount = (count, noun) => `${formatDigits(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Quotes text that would look like NULL, like no value, or like other text. */
export function formatValue(value) {
  if (value === null) return "NULL";
  return AMBIGUOUS_TEXT.test(value) ? JSON.stringify(value) : String(value);
}

/** Separates the thousands of a decimal string, without converting it to a double. */
export function formatDigits(value) {
  return formatValue(value).replace(/^-?\d+/, (digits) => digits.replace(/\B(?=(\d{3})+$)/g, ","));
}

function formatInUnits(amount, units) {
  const [name, size] = units.findLast(([, unitSize]) => amount >= unitSize) ?? units[0];
  return `${Number((amount / size).toFixed(amount < 10 * size && size > 1 ? 1 : 0))} ${name}`;
}

export function formatDuration(millis) {
  return formatInUnits(millis, [["ms", 1], ["s", 1e3], ["min", 6e4], ["h", 36e5], ["d", 864e5]]);
}

export function formatBytes(byteCount) {
  return formatInUnits(byteCount, [["B", 1], ["kB", 1e3], ["MB", 1e6], ["GB", 1e9], ["TB", 1e12]]);
}

export function formatKey(key) {
  const entries = Object.entries(key).map(([name, value]) => `${name} ${formatValue(value)}`);
  return entries.join(", ") || "all rows";
}
