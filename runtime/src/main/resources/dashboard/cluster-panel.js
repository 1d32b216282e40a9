import { createElement, createLabel, createPlaceholder, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

/** A larger cluster is drawn with one square for each node. */
const MAX_NAMED_NODE_COUNT = 36;
const MAX_RECOVERY_COUNT = 4;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

/** Returns the workers, gateways and brokers, ordered by rack and ID. */
export function listNodes(cluster) {
  const brokers = cluster.brokers.map(({ id, rack, state, live }) => ({ id, rack, role: "broker", status: live ? state : "failed" }));
  return [...cluster.nodes, ...brokers].sort((left, right) => NAME_ORDER.compare(left.rack, right.rack) || NAME_ORDER.compare(left.id, right.id));
}

export function renderRacks(cluster) {
  const nodes = listNodes(cluster);
  const toleratedCount = cluster.tolerated_rack_losses;
  const isReduced = toleratedCount < cluster.fault_tolerance;
  renderChildren("rack-tolerance", [toleratedCount, isReduced], () =>
    createLabel(isReduced ? "degraded" : "active", toleratedCount > 0 ? `survives the loss of ${formatCount(toleratedCount, "rack")}` : "cannot lose a rack"));
  getElement("racks").classList.toggle("compact", nodes.length > MAX_NAMED_NODE_COUNT);
  renderChildren("racks", nodes, () =>
    [...Map.groupBy(nodes, (node) => node.rack)].map(([rack, rackNodes]) =>
      createElement(
        "div",
        { class: rackNodes.some((node) => node.status === "failed") ? "rack failed" : "rack" },
        createElement("h3", { class: "truncate" }, rack),
        rackNodes.map(createNode),
      )));
}

function createNode(node) {
  const load = node.role === "worker" ? `${node.primary_count} + ${node.standby_count}` : "";
  return createElement(
    "div",
    { class: `node ${node.role} ${node.status}`, title: `${node.id}: ${node.status}${node.since ? ` since ${formatTime(node.since)} UTC` : ""}` },
    createElement("span", { class: "truncate" }, node.id),
    createElement("span", { class: "muted" }, node.status === "active" ? load : node.status),
  );
}

/** Measures progress against the largest backlog that this page has seen in the recovery. */
let peakBacklog = { startedAt: null, millis: 0 };

export function renderRecoveries(job, nowMillis) {
  const recoveries = (job?.recoveries ?? []).slice(-MAX_RECOVERY_COUNT).reverse();
  const rows = recoveries.map((recovery) => ({
    title: `${formatTime(recovery.started_at)} UTC · lost ${recovery.workers.join(", ")}`,
    duration: formatDuration(Math.max(0, (recovery.ended_at ? Date.parse(recovery.ended_at) : nowMillis) - Date.parse(recovery.started_at))),
    progress: recovery.ended_at ? null : describeProgress(job, recovery),
  }));
  renderChildren("recoveries", rows, () => (rows.length === 0 ? createPlaceholder("No worker has been lost") : rows.map(createRecovery)));
}

function describeProgress(job, recovery) {
  const backlogMillis = job.replay_backlog_millis;
  if (peakBacklog.startedAt !== recovery.started_at) peakBacklog = { startedAt: recovery.started_at, millis: 0 };
  peakBacklog.millis = Math.max(peakBacklog.millis, backlogMillis);
  return {
    fraction: backlogMillis === null || peakBacklog.millis === 0 ? 0 : 1 - backlogMillis / peakBacklog.millis,
    text:
      `${formatCount(recovery.pending_partition_count, "partition")} not exact yet` +
      (backlogMillis ? `, ${formatDuration(backlogMillis)} of input left to replay` : ""),
  };
}

function createRecovery({ title, duration, progress }) {
  return createElement(
    "div",
    { class: "recovery" },
    createElement("span", { class: "truncate", title }, title),
    progress ? createLabel("recovering", `recovering for ${duration}`) : createLabel("exact", `exact after ${duration}`),
    progress && [createElement("progress", { value: progress.fraction }), createElement("p", { class: "muted" }, progress.text)],
  );
}
