import { describeBackups } from "./backup-policy.js";
import { createElement, createLabel, createPlaceholder, createShape, createTable, renderChildren } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration, formatPercent } from "./format.js";

const OPERATOR_ROW_PIXELS = 124;
const QUERY_ROW_PIXELS = 42;

/** The horizontal extent of each stage, in percent of the width. */
const STAGES = { source: [0, 10], operator: [12, 63], merge: [64.5, 76.5], query: [78, 100] };

/** Draws source, partial aggregates, merge trees and queries from left to right. */
export function renderOperatorGraph(job) {
  const queries = job.queries.map((query) => ({ name: query.name, status: query.latest?.status }));
  const operators = job.operators.map((operator) => ({ ...operator, facts: describeBackups(operator, job.backup_mode) }));
  renderChildren("operator-graph", [job.source, operators, queries], () =>
    job.operators.length === 0 ? createPlaceholder("No worker has reported its operators") : createGraph(job.source, operators, queries));
  const checkpoints = job.checkpoints.map((entry) => [
    entry.queries.join(" + "),
    `${entry.partition_count} of ${job.partition_count}`,
    entry.age_millis === null ? "–" : formatDuration(entry.age_millis),
    formatBytes(entry.size_bytes),
    entry.input_bytes > 0 ? `${formatPercent(entry.written_bytes / entry.input_bytes)} of the input's bytes` : "–",
  ]);
  renderChildren("checkpoints", checkpoints, () =>
    checkpoints.length === 0 ? [] : createTable(["checkpoints of", "partitions", "oldest", "size", "cost"], checkpoints));
}

function createGraph(source, operators, queries) {
  const height = Math.max(operators.length * OPERATOR_ROW_PIXELS, queries.length * QUERY_ROW_PIXELS);
  const getY = (index, count) => ((index + 0.5) * height) / count;
  const getQueryY = (name) => getY(queries.findIndex((query) => query.name === name), queries.length);
  const edges = [];
  const nodes = [createNode("source", height / 2, source.name, null, `by ${source.partition_key}`)];
  operators.forEach((operator, index) => {
    const y = getY(index, operators.length);
    const { fan_in: fanIn, merge_levels: levelCount } = operator.inputs;
    nodes.push(createOperatorNode(operator, y), createNode("merge", y, "merge", null, `${fanIn} inputs, ${formatCount(levelCount, "level")}`));
    edges.push(createEdge("source", height / 2, "operator", y), createEdge("operator", y, "merge", y));
    edges.push(operator.queries.map((name) => createEdge("merge", y, "query", getQueryY(name))));
  });
  nodes.push(queries.map(({ name, status }) => createNode("query", getQueryY(name), name, status && createLabel(status))));
  const drawing = createShape("svg", { viewBox: `0 0 100 ${height}`, preserveAspectRatio: "none" }, edges);
  return createElement("div", { class: "graph", style: { height: `${height}px` } }, drawing, nodes);
}

function createEdge(fromStage, fromY, toStage, toY) {
  const [fromX, toX] = [STAGES[fromStage][1], STAGES[toStage][0]];
  const middleX = (fromX + toX) / 2;
  return createShape("path", { d: `M${fromX} ${fromY} C${middleX} ${fromY} ${middleX} ${toY} ${toX} ${toY}` });
}

function createNode(stage, y, title, label, ...notes) {
  const [left, right] = STAGES[stage];
  return createElement(
    "div",
    { class: `graph-node ${stage}`, style: { left: `${left}%`, width: `${right - left}%`, top: `${y}px` } },
    createElement("div", { class: "title" }, createElement("strong", { class: "truncate", title }, title), label),
    notes.map((note) => createElement("div", { class: "muted truncate", title: note }, note)),
  );
}

function createOperatorNode({ queries, inputs, facts, instance_count: instanceCount }, y) {
  const size = createLabel("neutral", `${formatCount(instanceCount, "partition")} × ${formatCompact(inputs.key_count)} keys`);
  const node = createNode("operator", y, queries.join(" + "), size);
  node.append(createElement("dl", {}, facts.map(([term, text]) =>
    [createElement("dt", { class: "muted" }, term), createElement("dd", { class: "truncate", title: text }, text)])));
  return node;
}
