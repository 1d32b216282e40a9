import { formatCount, formatDate, formatDigits, formatDuration, formatTime } from "./format.js";

/** The same period as in the alert RidethroughRecordsRejected. */
const RECENT_REJECTION_MILLIS = 300_000;
/** A gateway reports its refusals every 5 s. */
const RECENT_REFUSAL_MILLIS = 15_000;
/** A shorter hold does not make a result overdue. */
const MIN_HOLD_MILLIS = 3000;
const HOLD_REASON_TEXTS = {
  backlog: "it has unread messages",
  open_transaction: "it has an open transaction",
  behind: "its event times are behind",
  silent: "it has stopped receiving messages",
  topic_silent: "the topic has stopped receiving messages",
  throttled: "a Kafka quota limits the reading",
};

const formatInstant = (time) => `${formatDate(time)} ${formatTime(time)} UTC`;
const listRejections = (job) => (job.rejections ?? []).filter((total) => total.record_count > 0);

export const sumRejectedRecords = (job) => listRejections(job).reduce((sum, total) => sum + total.record_count, 0);
export const getLateRecordCount = (job) => listRejections(job).find((total) => total.reason === "late")?.record_count ?? 0;
export const formatRejections = (job) =>
  listRejections(job).map((total) => `${formatDigits(total.record_count)} ${total.reason}`).join(", ");

/** Returns the source partition or the producer that holds the watermark, or null. */
export function findHolderName(job) {
  const partition = job.kafka_source?.holding_partition ?? null;
  return partition === null ? job.holding_producer : `source partition ${partition}`;
}

const CODES_WITH_OWN_ALERT = ["missing_input", "oversized_window"];

/** Returns [status, title, text] for each reason why results may omit records, or not be delivered. */
export function listInputAlerts(job, nowMillis) {
  const { last_gap: lastGap, hold_reason: holdReason, holding_since: holdingSince, holding_partition: holdingPartition } = job.kafka_source ?? {};
  const holdMillis = nowMillis - Date.parse(holdingSince);
  return [
    findMissingInputAlert(job.missing_input),
    ...job.problems.filter((problem) => !CODES_WITH_OWN_ALERT.includes(problem.code)).map(describeProblem),
    job.last_refusal && nowMillis - Date.parse(job.last_refusal.refused_at) < RECENT_REFUSAL_MILLIS &&
      ["unavailable", "Input refused", job.last_refusal.message],
    findRejectionAlert(job, nowMillis),
    lastGap && ["degraded", "Source gap", lastGap],
    job.mode === "live" && holdMillis > MIN_HOLD_MILLIS &&
      ["stale", "Held", `Source partition ${holdingPartition} has held windows open since ${formatInstant(holdingSince)} (${formatDuration(holdMillis)}): ${HOLD_REASON_TEXTS[holdReason] ?? holdReason}.`],
    job.rejections === null && ["neutral", "Starting", "This gateway is still reading the job's ledger, so rejections and endpoint errors are unknown."],
  ].filter(Boolean);
}

function describeProblem({ code, cause, remedy }) {
  return ["unavailable", code[0].toUpperCase() + code.slice(1).replaceAll("_", " "), `${cause}. Remedy: ${remedy}.`];
}

function findMissingInputAlert(ranges) {
  if (ranges.length === 0) return null;
  const partitionCount = new Set(ranges.flatMap((range) => range.partitions)).size;
  const text = `Acknowledged records of ${formatCount(partitionCount, "partition")} are on no replica of the log, in ${formatCount(ranges.length, "time range")} ` +
    `from ${formatInstant(ranges[0].from)} to ${formatInstant(ranges.at(-1).to)}. Their windows cannot become exact.`;
  return ["unavailable", "Missing input", text];
}

function findRejectionAlert(job, nowMillis) {
  const recordCount = sumRejectedRecords(job);
  if (recordCount === 0) return null;
  const lastMillis = Math.max(...listRejections(job).map((total) => Date.parse(total.last_rejected_at)));
  const text = `Results omit ${formatCount(recordCount, "rejected record")} (${formatRejections(job)}). ` +
    `The last rejection was at ${formatInstant(lastMillis)}. They are listed under Rejected records.`;
  return nowMillis - lastMillis < RECENT_REJECTION_MILLIS ? ["unavailable", "Records rejected", text] : ["neutral", "Earlier rejections", text];
}
