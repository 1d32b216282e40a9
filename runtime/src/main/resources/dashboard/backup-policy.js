import { formatBytes, formatCompact, formatDuration, formatPercent } from "./format.js";

const COST_PERIOD_MILLIS = 60_000;

/** The operators of each poll in the last COST_PERIOD_MILLIS, oldest first. */
let samples = [];

export function recordCosts(job, timeMillis) {
  samples = samples.filter((sample) => sample.jobId === job.id && sample.timeMillis >= timeMillis - COST_PERIOD_MILLIS);
  samples.push({ jobId: job.id, timeMillis, operators: new Map(job.operators.map((operator) => [operator.name, operator])) });
}

/** A total restarts when its partition moves, so intervals with a decrease or another instance count are skipped. */
function describeCost({ name, policy }) {
  let [seconds, byteCount, cpuSeconds] = [0, 0, 0];
  for (let index = 1; index < samples.length; index++) {
    const [previous, current] = [samples[index - 1], samples[index]].map((sample) => sample.operators.get(name));
    if (!current || current.instance_count !== previous?.instance_count) continue;
    const [addedBytes, addedCpuSeconds] = ["backup_bytes", "cpu_seconds"].map((field) => current.cost[field] - previous.cost[field]);
    if (addedBytes < 0) continue;
    seconds += (samples[index].timeMillis - samples[index - 1].timeMillis) / 1000;
    byteCount += addedBytes;
    cpuSeconds += Math.max(0, addedCpuSeconds);
  }
  // A period shorter than the interval may contain no backup.
  if (1000 * seconds <= Math.min(policy.interval_millis ?? 0, COST_PERIOD_MILLIS / 2)) return "measuring";
  return `${formatBytes(byteCount / seconds)}/s and ${((1000 * cpuSeconds) / seconds).toFixed(1)} ms of CPU/s, over the last ${formatDuration(1000 * seconds)}`;
}

const formatFrequency = (frequency) =>
  ({ never: "none due", every_pane: "after every pane", near_window_end: "when replay would be late", fixed: "on a fixed schedule" })[frequency] ?? frequency;

function describeInterval({ policy, policies, instance_count: instanceCount }) {
  const matchingCount = policies.filter(({ frequency }) => frequency === policy.frequency).reduce((sum, entry) => sum + entry.instance_count, 0);
  return (policy.interval_millis ? `${formatDuration(policy.interval_millis)}, ` : "") + formatFrequency(policy.frequency) +
    (matchingCount < instanceCount ? ` (in ${matchingCount} of ${instanceCount} partitions)` : "");
}

function describeCompleteness({ frequency, completeness, relative_error: relativeError }) {
  if (frequency === "never") return "no further backup of this window is planned";
  const kept = { exact: "all keys, exact values", rounded: "all keys, rounded values", heavy_keys: "rounded values of the keys that may rank" }[completeness] ?? completeness;
  return relativeError > 0 ? `${kept}, error up to ${formatPercent(relativeError)}` : kept;
}

function describeReason({ policy, inputs }, backupMode) {
  if (backupMode !== "adaptive") return `the job sets backup.mode: ${backupMode}`;
  if (policy.frequency === "every_pane") return `at ${formatCompact(inputs.rate_ratio)} rows per key, a backup costs less than replay`;
  if (policy.frequency === "never") return "a standby reads the input again fast enough";
  if (policy.interval_millis === null) return "reading the open pane again would miss the delay target";
  return `replay at ${formatCompact(inputs.replay_rows_per_second)} rows/s per partition would miss the delay target`;
}

/** Returns [term, text] pairs. The policy is that of the partition with the slowest recovery. */
export function describeBackups(operator, backupMode) {
  const risk = operator.if_rack_fails;
  return [
    ["Interval", describeInterval(operator)],
    ["Completeness", describeCompleteness(operator.policy)],
    ["Why", describeReason(operator, backupMode)],
    ["Cost", describeCost(operator)],
    ["If its rack failed now", `result after ${formatDuration(risk.delay_millis)}, ${risk.relative_error > 0 ? `within ${formatPercent(risk.relative_error)}` : "exact"}`],
  ];
}
