import { createElement, createLabel, createPlaceholder, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDigits, formatPercent, formatValue } from "./format.js";
import { getGroupId } from "./result-feed.js";

const ROW_HEIGHT_PIXELS = 26;
const OVERSCAN_ROW_COUNT = 6;

const holdsNumbers = (column) => /^(INT|BIGINT|DECIMAL)/.test(column.type);
const isMeasure = (query, column) => query.value_columns.includes(column.name) && holdsNumbers(column);
const getMagnitude = (row, columnName) => Math.abs(row?.[columnName]) || 0;

/** Returns the names of the columns that can be plotted. */
export function listMeasureNames(query) {
  return query.row_columns.filter((column) => isMeasure(query, column)).map((column) => column.name);
}

/** Filters and sorts the groups of a result. Unavailable groups come first, so they are seen. */
export function arrangeGroups(result, columnName, searchText, order) {
  const needle = searchText.trim().toLowerCase();
  const entries = (result?.groups ?? [])
    .filter((group) => !needle || Object.values(group.key).some((value) => formatValue(value).toLowerCase().includes(needle)))
    .map((group) => ({ group, missing: group.status === "unavailable", value: Number(group.rows[0]?.[columnName]) || 0 }));
  const direction = { ascending: 1, descending: -1, key: 0 }[order];
  entries.sort((left, right) => right.missing - left.missing || direction * (left.value - right.value));
  return {
    groups: entries.map((entry) => entry.group),
    maxMagnitude: entries.reduce((max, entry) => Math.max(max, Math.abs(entry.value)), 0),
  };
}

/** Creates elements for the visible rows only, so the cost does not grow with the group count. */
export function renderGroups(feed, { groups, maxMagnitude }, columnName, selectGroup) {
  const { query, displayed } = feed;
  const viewport = getElement("group-viewport");
  const rowColumns = query.ranking_limit ? query.row_columns.filter((column) => column.name === columnName) : query.row_columns;
  const firstIndex = Math.max(0, Math.min(groups.length - 1, Math.floor(viewport.scrollTop / ROW_HEIGHT_PIXELS)) - OVERSCAN_ROW_COUNT);
  const visibleCount = Math.ceil(viewport.clientHeight / ROW_HEIGHT_PIXELS) + 2 * OVERSCAN_ROW_COUNT;
  const visibleGroups = groups.slice(firstIndex, firstIndex + visibleCount);
  const wideNames = findWideColumns([...visibleGroups.map((group) => group.key)]);
  const selectedId = feed.selectedKey && getGroupId(feed.selectedKey);
  const emptyText = displayed ? (displayed.reason ?? "No groups") : "No window has a result yet";
  const style = getElement("group-rows").style;
  style.height = `${groups.length * ROW_HEIGHT_PIXELS}px`;
  style.paddingTop = `${firstIndex * ROW_HEIGHT_PIXELS}px`;
  getElement("group-count").textContent = formatCount(groups.length, "group");
  renderChildren("group-header", [query.key_columns, rowColumns, wideNames], () => [
    ...createCells(query, [...query.key_columns, ...rowColumns], wideNames, (column) =>
      query.ranking_limit && column.name === columnName ? `first ${column.name}` : column.name),
    createElement("span", { class: "status" }, "status"),
  ]);
  renderChildren("group-rows", [query.name, visibleGroups, selectedId, columnName, maxMagnitude, emptyText], () =>
    groups.length === 0
      ? createPlaceholder(emptyText)
      : visibleGroups.map((group) =>
          createRow(
            { status: group.status, row: group.rows[0], columnName, maxMagnitude },
            getGroupId(group.key) === selectedId,
            () => selectGroup(group.key),
            createCells(query, query.key_columns, wideNames, (column) => formatValue(group.key[column.name])),
            createValueCells(query, rowColumns, wideNames, group.rows[0]),
          )));
}

export function renderRanking(query, group, columnName, selectedRowIndex, selectRow) {
  renderChildren("ranking", [query.name, group, columnName, selectedRowIndex], () => {
    if (!group?.rows.length) {
      return createPlaceholder(group ? "This ranking cannot be served within the error budget yet" : "No ranking in this window");
    }
    const wideNames = findWideColumns(group.rows);
    const maxMagnitude = group.rows.reduce((max, row) => Math.max(max, getMagnitude(row, columnName)), 0);
    const header = createElement(
      "div",
      { class: "table-row table-header" },
      createElement("span", { class: "rank" }, "#"),
      createCells(query, query.row_columns, wideNames, (column) => column.name),
      createElement("span", { class: "status" }, "status"),
    );
    const rows = group.rows.map((row, rowIndex) =>
      createRow(
        { status: group.status, row, columnName, maxMagnitude },
        rowIndex === selectedRowIndex,
        () => selectRow(rowIndex),
        createElement("span", { class: "rank" }, String(rowIndex + 1)),
        createValueCells(query, query.row_columns, wideNames, row),
      ));
    return [header, ...rows];
  });
}

/** Returns the columns that need the width of a 64-bit ID. */
function findWideColumns(rows) {
  const entries = rows.flatMap((row) => Object.entries(row));
  return [...new Set(entries.filter(([, value]) => typeof value === "string" && value.length > 12).map(([name]) => name))];
}

function createCells(query, columns, wideNames, getText) {
  return columns.map((column) => {
    const className = `truncate ${isMeasure(query, column) ? "number" : ""} ${wideNames.includes(column.name) ? "wide" : ""}`;
    return createElement("span", { class: className, title: getText(column) }, getText(column));
  });
}

function createValueCells(query, columns, wideNames, row) {
  return createCells(query, columns, wideNames, (column) => {
    if (!row) return "–";
    return isMeasure(query, column) ? formatDigits(row[column.name]) : formatValue(row[column.name]);
  });
}

function createRow({ status, row, columnName, maxMagnitude }, selected, onClick, ...cells) {
  const style = { "--bar": `${(100 * getMagnitude(row, columnName)) / (maxMagnitude || 1)}%` };
  const attributes = { class: `table-row ${status} ${selected ? "selected" : ""}`, style, onClick };
  return createElement("div", attributes, cells, createStatusCell(status, row, columnName));
}

function createStatusCell(status, row, columnName) {
  const bounds = row?.bounds?.[columnName];
  if (!bounds) return createElement("span", { class: "status" }, createLabel(status));
  const value = Number(row[columnName]);
  const distance = Math.max(value - bounds[0], bounds[1] - value);
  const text = `≈ ±${value === 0 ? formatDigits(distance) : formatPercent(distance / Math.abs(value))}`;
  const title = Object.entries(row.bounds)
    .map(([name, [lower, upper]]) => `${name} is between ${formatDigits(lower)} and ${formatDigits(upper)}`)
    .join("\n");
  return createElement("span", { class: "status", title }, createLabel(status, text));
}
