import { createElement, createLabel, createPlaceholder, createShape, renderChildren } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration, formatPercent } from "./format.js";

const OPERATOR_ROW_PIXELS = 78;
const QUERY_ROW_PIXELS = 42;

/** The horizontal extent of each stage, in percent of the width. */
const STAGES = { source: [0, 12], operator: [16, 63], merge: [66, 77], query: [81, 100] };

/** Draws source, partial aggregates, merge trees and queries from left to right. */
export function renderOperatorGraph(job) {
  const queries = job.queries.map((query) => ({ name: query.name, status: query.latest?.status }));
  renderChildren("operator-graph", [job.source, job.operators, queries], () =>
    job.operators.length === 0 ? createPlaceholder("No worker has reported its operators") : createGraph(job, queries));
}

function createGraph({ source, operators }, queries) {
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

function describePolicy({ frequency, completeness }) {
  return frequency === "never" ? "no backup" : `${completeness}, ${frequency}`.replaceAll("_", " ");
}

function createOperatorNode({ queries, policies, inputs, cost, if_rack_fails: risk, instance_count: instanceCount }, y) {
  const [mostCommon] = policies;
  const share = policies.length > 1 ? ` (${mostCommon.instance_count} of ${instanceCount})` : "";
  const label = createLabel("policy", describePolicy(mostCommon) + share);
  label.title = policies.map((policy) => `${policy.instance_count} × ${describePolicy(policy)}`).join("\n");
  const error = risk.relative_error > 0 ? `within ${formatPercent(risk.relative_error)}` : "exact";
  return createNode(
    "operator",
    y,
    queries.join(" + "),
    label,
    `${instanceCount} × ${formatCompact(inputs.key_count)} keys · ${formatCompact(inputs.rate_ratio)} rows per key · ` +
      `window ${Math.round(100 * inputs.window_phase)}% through · ${formatBytes(cost.backup_bytes)} backed up`,
    `If its rack failed now: result after ${formatDuration(risk.delay_millis)}, ${error}`,
  );
}
