import { createTable, getElement, renderChildren } from "./dom.js";
import { formatCompact, formatDigits, formatDuration } from "./format.js";

const POLL_INTERVAL_MILLIS = 2000;
const HEADINGS = ["rows/s", "keys", "lag", "replay backlog"];

const compareLoads = (left, right) => right.lagMillis - left.lagMillis || right.rowRate - left.rowRate;
const formatLoad = (load) => [formatCompact(Math.round(load.rowRate)), formatCompact(load.keyCount), formatDuration(load.lagMillis), formatDuration(load.backlogMillis)];

/** Every operator of a partition reads the same rows. The backlog is a span of event time. */
function describePartition(status) {
  const findMaximum = (name) => Math.max(0, ...status.operators.map((operator) => operator.inputs[name]));
  return {
    partition: status.partition,
    worker: status.worker_id,
    rowRate: findMaximum("input_rows_per_second"),
    keyCount: findMaximum("key_count"),
    lagMillis: status.lag_millis ?? 0,
    backlogMillis: status.replay_backlog_millis,
  };
}

function sumLoads([worker, loads]) {
  const sumField = (name) => loads.reduce((sum, load) => sum + load[name], 0);
  const findMaximum = (name) => Math.max(...loads.map((load) => load[name]));
  return { worker, partitionCount: loads.length, rowRate: sumField("rowRate"), keyCount: sumField("keyCount"), lagMillis: findMaximum("lagMillis"), backlogMillis: findMaximum("backlogMillis") };
}

/** The slowest and busiest workers and partitions, which are polled only while the panel is open. */
export class LoadPanel {
  #client;
  #jobId = null;
  #nextPollMillis = 0;

  constructor(client) {
    this.#client = client;
  }

  async renderPanel(job) {
    if (job.id !== this.#jobId) {
      [this.#jobId, this.#nextPollMillis] = [job.id, 0];
      this.#renderLoads([], "");
    }
    if (!getElement("load-card").open || performance.now() < this.#nextPollMillis) return;
    this.#nextPollMillis = Infinity;
    const { partitions, error } = await this.#client.fetchJson(`v1/jobs/${encodeURIComponent(job.name)}/partitions`).catch((cause) => ({ partitions: [], error: cause }));
    if (job.id !== this.#jobId) return;
    this.#nextPollMillis = performance.now() + POLL_INTERVAL_MILLIS;
    const loads = partitions.map(describePartition);
    this.#renderLoads(loads, error?.message ?? `${formatDigits(loads.length)} of ${formatDigits(job.partition_count)} partitions report.`);
  }

  #renderLoads(loads, note) {
    const workers = [...Map.groupBy(loads.sort(compareLoads), (load) => load.worker)].map(sumLoads).sort(compareLoads);
    getElement("load-note").textContent = note;
    renderChildren("worker-load", workers, () =>
      createTable(["worker", "partitions", ...HEADINGS], workers.map((load) => [load.worker, load.partitionCount, ...formatLoad(load)])));
    renderChildren("partition-load", loads, () =>
      createTable(["partition", "worker", ...HEADINGS], loads.map((load) => [load.partition, load.worker, ...formatLoad(load)])));
  }
}
