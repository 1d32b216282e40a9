import { createElement, createLabel, createPlaceholder, getElement, renderChildren } from "./dom.js";
import { formatBound, formatCount, formatDigits, formatValue } from "./format.js";
import { getGroupId } from "./result-feed.js";

const ROW_HEIGHT_PIXELS = 26;
const OVERSCAN_ROW_COUNT = 6;
const MIN_TEXT_CHARACTERS = 10;
const MAX_COLUMN_CHARACTERS = 48;

const holdsNumbers = (column) => /^(INT|BIGINT|DECIMAL|DOUBLE)/.test(column.type);
const isMeasure = (query, column) => query.value_columns.includes(column.name) && holdsNumbers(column);
const getMagnitude = (row, columnName) => Math.abs(row?.[columnName]) || 0;

/** Returns the names of the columns that can be plotted. */
export function listMeasureNames(query) {
  return query.row_columns.filter((column) => isMeasure(query, column)).map((column) => column.name);
}

/** Compares two decimal strings exactly, also if they round to the same double. */
function compareDecimals(left, right) {
  if (left === right || left - right !== 0 || /e/i.test(left + right)) return left - right;
  const parts = [left, right].map((text) => text.split("."));
  const scale = Math.max(...parts.map(([, fraction = ""]) => fraction.length));
  const [leftUnits, rightUnits] = parts.map(([whole, fraction = ""]) => BigInt(whole + fraction.padEnd(scale, "0")));
  return Number(leftUnits - rightUnits);
}

/** Marks a table whose status column covers the rest of its rows, so that no cut number looks whole. */
export function markOverflow(id) {
  const element = getElement(id);
  element.classList.toggle("overflowing", element.scrollLeft + element.clientWidth < element.scrollWidth - 1);
}

/**
 * Filters and sorts the lines of the table: one for each ranking, and otherwise one for each row, since a group of a join or union may have several.
 * Unavailable groups come first, so they are seen, and NULL values last. A line's position is that among all lines.
 */
export function arrangeGroups(result, isRanked, columnName, searchText, order) {
  const needle = searchText.trim().toLowerCase();
  const entries = (result?.groups ?? []).flatMap(({ key, status, rows }) =>
    (isRanked || rows.length === 0 ? [rows[0]] : rows).map((row, rowIndex) =>
      ({ key, status, row, rowIndex, missing: status === "unavailable", value: row?.[columnName] ?? null })));
  const direction = { ascending: 1, descending: -1, key: 0 }[order] ?? 0;
  entries.sort((left, right) =>
    right.missing - left.missing || (direction && ((left.value === null) - (right.value === null) || direction * compareDecimals(left.value, right.value))));
  entries.forEach((entry, index) => (entry.position = index + 1));
  return {
    groups: entries.filter(({ key }) => !needle || Object.values(key).some((value) => formatValue(value).toLowerCase().includes(needle))),
    lineCount: entries.length,
    maxMagnitude: entries.reduce((max, entry) => Math.max(max, Math.abs(entry.value)), 0),
  };
}

export function isGroupVisible(index) {
  const { scrollTop, clientHeight } = getElement("group-viewport");
  return index >= 0 && (index + 1) * ROW_HEIGHT_PIXELS > scrollTop && index * ROW_HEIGHT_PIXELS < scrollTop + clientHeight;
}

export function scrollToGroup(index) {
  const viewport = getElement("group-viewport");
  const top = index * ROW_HEIGHT_PIXELS;
  viewport.scrollTop = Math.min(top, Math.max(viewport.scrollTop, top + ROW_HEIGHT_PIXELS - viewport.clientHeight));
}

/** Creates elements for the visible rows only, so the cost does not grow with the group count. */
export function renderGroups(feed, { groups, lineCount, maxMagnitude }, columnName, selectedRowIndex, selectGroup) {
  const { query, displayed } = feed;
  const viewport = getElement("group-viewport");
  const rowColumns = query.ranking_limit ? query.row_columns.filter((column) => column.name === columnName) : query.row_columns;
  const firstIndex = Math.max(0, Math.min(groups.length - 1, Math.floor(viewport.scrollTop / ROW_HEIGHT_PIXELS)) - OVERSCAN_ROW_COUNT);
  const visibleCount = Math.ceil(viewport.clientHeight / ROW_HEIGHT_PIXELS) + 2 * OVERSCAN_ROW_COUNT;
  const visibleGroups = groups.slice(firstIndex, firstIndex + visibleCount);
  const columns = [...query.key_columns, ...rowColumns];
  const widths = measureColumns(query, columns, visibleGroups.map((group) => ({ ...group.row, ...group.key })));
  const selectedId = getGroupId(feed.selectedKey);
  const emptyText = displayed ? (displayed.reason ?? "No groups") : feed.pinned === null ? "No window has a result yet" : "The selected window has no result";
  const style = getElement("group-rows").style;
  style.height = `${groups.length * ROW_HEIGHT_PIXELS}px`;
  style.paddingTop = `${firstIndex * ROW_HEIGHT_PIXELS}px`;
  const groupCount = groups.filter((group) => group.rowIndex === 0).length;
  getElement("group-count").textContent = formatCount(groupCount, "group") + (groups.length > groupCount ? `, ${formatCount(groups.length, "row")}` : "");
  const positionStyle = { "flex-basis": `${formatDigits(lineCount).length + 1}ch` };
  renderChildren("group-header", [[...widths], positionStyle], () => [
    createElement("span", { class: "rank", style: positionStyle }, "#"),
    ...createCells(query, columns, widths, (column) =>
      query.ranking_limit && column.name === columnName ? "rank 1" : column.name),
    createElement("span", { class: "status" }, "status"),
  ]);
  renderChildren("group-rows", [query.id, query.name, visibleGroups, selectedId, selectedRowIndex, columnName, maxMagnitude, emptyText], () =>
    groups.length === 0
      ? createPlaceholder(emptyText)
      : visibleGroups.map((group) =>
          createRow(
            { status: group.status, row: group.row, columnName, maxMagnitude },
            getGroupId(group.key) === selectedId && group.rowIndex === selectedRowIndex,
            () => selectGroup(group),
            createElement("span", { class: "rank", style: positionStyle }, formatDigits(group.position)),
            createValueCells(query, query.key_columns, widths, group.key),
            createValueCells(query, rowColumns, widths, group.row),
          )));
}

export function renderRanking(query, group, columnName, selectedRowIndex, selectRow) {
  renderChildren("ranking", [query.id, query.name, group, columnName, selectedRowIndex], () => {
    if (!group?.rows.length) {
      return createPlaceholder(group ? "This ranking cannot be served within the error budget yet" : "No ranking in this window");
    }
    const widths = measureColumns(query, query.row_columns, group.rows);
    const maxMagnitude = group.rows.reduce((max, row) => Math.max(max, getMagnitude(row, columnName)), 0);
    const header = createElement(
      "div",
      { class: "table-row table-header" },
      createElement("span", { class: "rank" }, "#"),
      createCells(query, query.row_columns, widths, (column) => column.name),
      createElement("span", { class: "status" }, "status"),
    );
    const rows = group.rows.map((row, rowIndex) =>
      createRow(
        { status: group.status, row, columnName, maxMagnitude },
        rowIndex === selectedRowIndex,
        () => selectRow(rowIndex),
        createElement("span", { class: "rank" }, String(rowIndex + 1)),
        createValueCells(query, query.row_columns, widths, row),
      ));
    return [header, ...rows];
  });
}

function formatCell(query, column, values) {
  if (!values) return "–";
  return isMeasure(query, column) ? formatDigits(values[column.name]) : formatValue(values[column.name]);
}

/** Returns the length of each column's longest text, by name. */
function measureColumns(query, columns, rows) {
  const measureColumn = (column) =>
    rows.reduce((max, row) => Math.max(max, formatCell(query, column, row).length), column.name.length);
  return new Map(columns.map((column) => [column.name, Math.min(MAX_COLUMN_CHARACTERS, measureColumn(column))]));
}

/** Text may be truncated, but a number never is. */
function createCells(query, columns, widths, getText) {
  return columns.map((column) => {
    const width = widths.get(column.name) + 1;
    const style = { flex: `1 ${holdsNumbers(column) ? 0 : 1} ${width}ch`, "min-width": `${Math.min(width, MIN_TEXT_CHARACTERS)}ch` };
    const attributes = { class: `truncate ${isMeasure(query, column) ? "number" : ""}`, style, title: getText(column) };
    return createElement("span", attributes, getText(column));
  });
}

function createValueCells(query, columns, widths, values) {
  return createCells(query, columns, widths, (column) => formatCell(query, column, values));
}

function createRow({ status, row, columnName, maxMagnitude }, selected, onClick, ...cells) {
  const style = { "--bar": `${(100 * getMagnitude(row, columnName)) / (maxMagnitude || 1)}%` };
  const attributes = { class: `table-row ${status} ${selected ? "selected" : ""}`, role: "option", "aria-selected": selected, style, onClick };
  return createElement("div", attributes, cells, createStatusCell(status, row, columnName));
}

function createStatusCell(status, row, columnName) {
  const bounds = row?.bounds?.[columnName];
  if (!bounds) return createElement("span", { class: "status" }, createLabel(status));
  const value = Number(row[columnName]);
  const distance = Math.max(value - bounds[0], bounds[1] - value);
  const text = `≈ ±${value === 0 ? formatDigits(distance) : formatBound(distance / Math.abs(value))}`;
  const title = Object.entries(row.bounds)
    .map(([name, [lower, upper]]) => `${name} is between ${formatDigits(lower)} and ${formatDigits(upper)}`)
    .join("\n");
  return createElement("span", { class: "status", title }, createLabel(status, text));
}
