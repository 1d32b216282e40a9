import { createPlaceholder, createShape, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDigits, formatKey, formatPercent, formatDate, formatTime, formatWindow, MIN_DATED_WINDOW_MILLIS } from "./format.js";
import { getEndMillis, getGroupStatus } from "./result-feed.js";
import { formatWindowSelection, updateSelection } from "./selection.js";

const MARGIN = { left: 58, right: 10, top: 8, bottom: 22 };
const BOUNDS_PLOT_HEIGHT = 64;
const PLOT_GAP = 40;
const MIN_CHART_SIZE = 240;
const MIN_WINDOW_COUNT = 12;
const MIN_TICK_SPACING = 84;
const AXIS_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 5 });
const LARGE_AXIS_FORMAT = new Intl.NumberFormat("en", { notation: "scientific", maximumSignificantDigits: 3 });

/** The compact notation has no unit above trillions. */
const formatTick = (tick) => (Math.abs(tick) < 1e15 ? AXIS_FORMAT : LARGE_AXIS_FORMAT).format(tick);

/**
 * Draws one value of one group over time. A bound of 0.5% is a thin band on that scale, so a second
 * plot magnifies each bound against the budget, and shows where the exact value fell within it.
 */
export function renderChart(feed, columnName, rowIndex) {
  const width = Math.max(MIN_CHART_SIZE, getElement("chart").clientWidth);
  const height = Math.max(MIN_CHART_SIZE, getElement("chart").clientHeight);
  const points = [...feed.history.values()]
    .sort((left, right) => left.endMillis - right.endMillis)
    .map((entry) => ({ ...createPoint(entry, columnName, rowIndex), lateRecordCount: feed.lateRecordCounts.get(entry.endMillis) ?? 0 }));
  const emptyText = describeEmptyChart(feed, columnName, rowIndex);
  renderChildren("chart", { queryId: feed.query.id, points, width, height, emptyText, pinned: getPinnedEnd(feed) }, () =>
    points.some((point) => point.value !== null)
      ? createChart(feed, points, width, height)
      : createPlaceholder(emptyText));
}

const getPinnedEnd = (feed) => feed.pinned && getEndMillis(feed.displayed);

function describeEmptyChart({ history, selectedKey, query }, columnName, rowIndex) {
  const entries = [...history.values()];
  if (!columnName) return "This query has no numeric column";
  if (entries.length === 0) return "No value to plot yet";
  if (entries.some((entry) => entry.status === "unavailable")) return "The value is unavailable until recovery ends";
  if (entries.every((entry) => !entry.group)) return `No group has ${formatKey(selectedKey)} in ${formatCount(entries.length, "window")}`;
  return query.ranking_limit || rowIndex > 0 ? `${query.ranking_limit ? "Rank" : "Row"} ${rowIndex + 1} has no value in these windows` : `${columnName} is NULL in these windows`;
}

function createPoint({ startMillis, endMillis, status, group, superseded }, columnName, rowIndex) {
  const row = group?.rows[rowIndex];
  const boundedRow = status === "approximate" ? row : superseded?.rows[rowIndex];
  const bounds = boundedRow?.bounds?.[columnName];
  return {
    startMillis,
    endMillis,
    status,
    value: row?.[columnName] ?? null,
    estimate: bounds ? { value: boundedRow[columnName], bounds } : null,
  };
}

function createChart(feed, points, width, height) {
  const slideMillis = feed.query.window_slide_millis;
  const lastEndMillis = points.at(-1).endMillis;
  const windowCount = Math.max(MIN_WINDOW_COUNT, (lastEndMillis - points[0].endMillis) / slideMillis + 1);
  const right = width - MARGIN.right;
  const step = (right - MARGIN.left) / windowCount;
  const getX = (endMillis) => right - ((lastEndMillis - endMillis) / slideMillis + 0.5) * step;
  const bottom = height - MARGIN.bottom;
  const layout = { right, step, getX, slideMillis };
  const tickMillis = Math.ceil(MIN_TICK_SPACING / step) * slideMillis;
  const formatLabel = slideMillis >= MIN_DATED_WINDOW_MILLIS ? formatDate : formatTime;
  const timeLabels = [];
  for (let end = lastEndMillis - slideMillis; getX(end) > MARGIN.left + 20; end -= tickMillis) {
    const attributes = { x: getX(end), y: height - 5, "text-anchor": "middle" };
    // A clock change moves the windows of a time zone by less than half a slide.
    const point = points.find((candidate) => Math.abs(candidate.endMillis - end) <= slideMillis / 2);
    timeLabels.push(createShape("text", attributes, formatLabel(point?.endMillis ?? end)));
  }
  return createShape(
    "svg",
    { width, height, role: "img", "aria-label": "The selected group's value by window end" },
    createValuePlot(points, layout, MARGIN.top, bottom - BOUNDS_PLOT_HEIGHT - PLOT_GAP),
    createBoundsPlot(points, layout, bottom - BOUNDS_PLOT_HEIGHT, bottom, feed.query.error_budget.relative),
    timeLabels,
    points.map((point) => createWindowTarget(feed, point, layout, bottom)),
  );
}

/** Returns round values, evenly spaced, that enclose `values`. */
function listTicks(values) {
  const [min, max] = [Math.min(...values), Math.max(...values)];
  const range = max - min || Math.abs(max) / 10 || 1;
  const magnitude = 10 ** Math.floor(Math.log10(range / 4));
  const step = magnitude * [1, 2, 5, 10].find((factor) => magnitude * factor >= range / 4);
  const first = Math.ceil(min / step) - 1;
  return Array.from({ length: Math.max(2, Math.floor(max / step) + 2 - first) }, (_, index) => (first + index) * step);
}

function createGridLine(layout, y, text, className = "grid") {
  return [
    createShape("line", { class: className, x1: MARGIN.left, x2: layout.right, y1: y, y2: y }),
    createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, text),
  ];
}

function createBand(point, layout, upperY, lowerY) {
  return createShape("rect", {
    class: point.status === "approximate" ? "band" : "band superseded",
    x: layout.getX(point.endMillis) - layout.step * 0.4,
    width: layout.step * 0.8,
    y: upperY,
    height: Math.max(1, lowerY - upperY),
  });
}

function createMarker(point, layout, y) {
  return createShape("circle", { class: `point ${point.status}`, cx: layout.getX(point.endMillis), cy: y, r: 3 });
}

function createValuePlot(points, layout, top, bottom) {
  const plotted = points.filter((point) => point.value !== null);
  const ticks = listTicks(plotted.flatMap((point) => [point.value, ...(point.estimate?.bounds ?? [])]).map(Number));
  const getY = (value) => bottom - ((value - ticks[0]) / (ticks.at(-1) - ticks[0] || 1)) * (bottom - top);
  const formatPosition = (point) => `${layout.getX(point.endMillis)} ${getY(point.value)}`;
  const lines = plotted.slice(1).map((point, index) => {
    const previous = plotted[index];
    const status = previous.status === "exact" ? point.status : previous.status;
    return (
      point.endMillis - previous.endMillis === layout.slideMillis &&
      createShape("path", { class: `line ${status}`, d: `M${formatPosition(previous)} L${formatPosition(point)}` })
    );
  });
  return [
    ticks.map((tick) => createGridLine(layout, getY(tick), formatTick(tick))),
    plotted
      .filter((point) => point.status === "approximate" && point.estimate)
      .map((point) => createBand(point, layout, getY(point.estimate.bounds[1]), getY(point.estimate.bounds[0]))),
    lines,
    plotted.map((point) => createMarker(point, layout, getY(point.value))),
  ];
}

function createBoundsPlot(points, layout, top, bottom, relativeBudget) {
  const getOffset = (estimate, value) => (value - estimate.value) / (Math.abs(estimate.value) || 1);
  const plotted = points.filter((point) => point.value !== null);
  const offsets = plotted.flatMap(({ estimate }) => estimate?.bounds.map((bound) => Math.abs(getOffset(estimate, bound))) ?? []);
  const scale = Math.max(relativeBudget, ...offsets) || 1;
  const getY = (offset) => (top + bottom) / 2 - ((offset / scale) * (bottom - top)) / 2;
  const title = relativeBudget > 0 ? `Bounds against the error budget of ${formatPercent(relativeBudget)}` : "Bounds";
  return [
    createShape("text", { x: MARGIN.left, y: top - 8 }, title),
    createGridLine(layout, getY(0), "0"),
    relativeBudget > 0 && [
      createGridLine(layout, getY(relativeBudget), `+${formatPercent(relativeBudget)}`, "budget"),
      createGridLine(layout, getY(-relativeBudget), `−${formatPercent(relativeBudget)}`, "budget"),
    ],
    plotted.map((point) => {
      const { estimate } = point;
      const getValueY = (value) => getY(estimate ? getOffset(estimate, value) : 0);
      return [
        estimate && createBand(point, layout, getValueY(estimate.bounds[1]), getValueY(estimate.bounds[0])),
        createMarker(point, layout, getValueY(point.value)),
      ];
    }),
  ];
}

function describePoint(point) {
  const value = point.value === null ? (point.status === "unavailable" ? "unavailable" : "no value") : `${formatDigits(point.value)} (${point.status})`;
  const parts = [`${formatWindow(point.startMillis, point.endMillis)}:  ${value}`];
  if (point.estimate) {
    const [lower, upper] = point.estimate.bounds.map(formatDigits);
    parts.push(`${point.status === "exact" ? "first served as" : "certainly"} between ${lower} and ${upper}`);
  }
  if (point.lateRecordCount > 0) parts.push(`the window omits ${formatCount(point.lateRecordCount, "late record")}`);
  return parts.join(", ");
}

/** States the displayed window's value and bounds as text, which needs no pointer. */
export function renderReadout(feed, group, columnName, rowIndex) {
  const endMillis = getEndMillis(feed.displayed);
  // The history of a pinned window may still be loading.
  const entry = feed.history.get(endMillis) ?? { startMillis: Date.parse(feed.displayed?.window_start), endMillis, status: feed.displayed && getGroupStatus(feed.displayed, group), group };
  const readout = getElement("chart-readout");
  readout.className = entry.status ?? "";
  readout.textContent = feed.displayed && columnName ? describePoint(createPoint(entry, columnName, rowIndex)) : "";
}

function createWindowTarget(feed, point, layout, bottom) {
  const attributes = {
    class: `window ${point.status} ${point.lateRecordCount > 0 ? "late" : ""} ${point.endMillis === getPinnedEnd(feed) ? "pinned" : ""}`,
    x: layout.getX(point.endMillis) - layout.step / 2,
    width: layout.step,
    y: MARGIN.top,
    height: bottom - MARGIN.top,
    onClick: () => updateSelection(formatWindowSelection(feed.query, point.startMillis, point.endMillis)),
  };
  return createShape("rect", attributes, createShape("title", {}, describePoint(point)));
}
