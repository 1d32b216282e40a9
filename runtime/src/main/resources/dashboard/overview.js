import { createElement, createLabel, renderChildren } from "./dom.js";
import { formatCompact, formatCount, formatDate, formatDuration, formatTime } from "./format.js";
import { findHolderName, formatRejections, listInputAlerts, sumRejectedRecords } from "./input-alerts.js";
import { formatLink, formatWindowSelection } from "./selection.js";

const MAX_LINK_COUNT = 6;

/** The promised result delay, and one polling interval. */
const STALE_MARGIN_MILLIS = 3000;
const INPUT_RATE_TIMEOUT_MILLIS = 10000;

/** By query ID. */
const firstVersions = new Map();
let lastClose = {};

/** Returns whether the result that follows the window ending at `windowEnd` is overdue. */
export function isStale(job, query, windowEnd, nowMillis) {
  const nextEndMillis = windowEnd === query.latest?.window_end ? Date.parse(query.latest.next_window_end) : Date.parse(windowEnd) + query.window_slide_millis;
  const dueMillis = nextEndMillis + job.source.watermark_delay_millis;
  return job.mode === "live" && nowMillis > dueMillis + STALE_MARGIN_MILLIS;
}

function getQueryStatus(job, query, nowMillis) {
  if (!query.latest) return "neutral";
  return isStale(job, query, query.latest.window_end, nowMillis) ? "stale" : query.latest.status;
}

/**
 * The status is polled, so it may precede a result that `feed` has. This returns it with the less
 * exact of the two, so that no banner calls a displayed value exact too early.
 */
export function addFeedStatus(job, feed) {
  const { displayed, newest } = feed ?? {};
  const results = [newest, displayed && { endMillis: Date.parse(displayed.window_end), status: displayed.status }];
  const addResult = (query, result) => {
    if (query.id !== feed?.query.id || !result || result.status === "exact") return query;
    if (result.endMillis < Date.parse(query.latest?.window_end)) {
      return { ...query, inexact_window_count: Math.max(query.inexact_window_count, query.latest.status === "exact" ? 1 : 2) };
    }
    const end = new Date(result.endMillis).toISOString();
    const isNewer = result.endMillis !== Date.parse(query.latest?.window_end);
    const latest = isNewer ? { window_end: end, next_window_end: new Date(result.endMillis + query.window_slide_millis).toISOString() } : query.latest;
    const addedCount = isNewer || query.latest.status === "exact" ? 1 : 0;
    return { ...query, inexact_window_count: query.inexact_window_count + addedCount, latest: { ...latest, status: result.status } };
  };
  return { ...job, queries: job.queries.map((query) => results.reduce(addResult, query)) };
}

/** Returns [status, title, text] for each condition that a viewer of the results must know. */
export function listJobAlerts(job, nowMillis) {
  const alerts = [...listResultAlerts(job, nowMillis), ...listInputAlerts(job, nowMillis)];
  if (alerts.length > 0) return alerts;
  return job.queries.some((query) => query.latest)
    ? [["exact", "Exact", describeExactResults(job)]]
    : [["neutral", "Waiting", job.closed_until ? "No result is retained. Those of the closed windows have expired, are empty or are being computed." : "No window with records has closed yet."]];
}

function describeExactResults(job) {
  if (job.source.allowed_lateness_millis === 0) return "Every published result is exact and final.";
  const outdatedCount = job.queries.reduce((sum, query) => sum + query.outdated_window_count, 0);
  return `Every published result is exact. Late records can revise it for ${formatDuration(job.source.allowed_lateness_millis)}` +
    (outdatedCount > 0 ? `, and are being added to ${formatCount(outdatedCount, "result")}.` : ".");
}

function listResultAlerts(job, nowMillis) {
  const listNames = (status) =>
    job.queries.filter((query) => getQueryStatus(job, query, nowMillis) === status).map((query) => query.name).join(", ");
  const staleCause = findHolderName(job)
    ? `The window is held open by ${findHolderName(job)}.`
    : "Either no records arrived, or the workers are late.";
  const alerts = [
    job.state === "waiting" && ["unavailable", "No worker", `${formatCount(job.unassigned_partition_count, "partition")} without a worker.`],
    job.suspension_reason && ["unavailable", "Suspended", `Results are delayed: ${job.suspension_reason}.`],
    listNames("unavailable") && ["unavailable", "Unavailable", `${listNames("unavailable")}: the newest window has no result within the error budget yet.`],
    listNames("stale") && ["stale", "Stale", `${listNames("stale")}: the next result is overdue. ${staleCause}`],
    listNames("approximate") && ["approximate", "Approximate", `${listNames("approximate")}: served within certain bounds while replay computes the exact values.`],
    findOlderResultsAlert(job),
  ].filter(Boolean);
  return alerts.length === 0 && job.state === "recovering"
    ? [["approximate", "Recovering", "The published results are exact. Replay is restoring the open windows."]]
    : alerts;
}

function findOlderResultsAlert(job) {
  const olderCount = job.queries.reduce((sum, { inexact_window_count: count, latest }) => sum + count - (latest && latest.status !== "exact" ? 1 : 0), 0);
  if (olderCount <= 0) return null;
  const links = job.queries.flatMap((query) =>
    query.oldest_inexact_windows.filter((entry) => entry.window_end !== query.latest.window_end).map((entry) => [
      `${query.name} at ${formatTime(entry.window_end)}`,
      formatLink({ job: job.name, query: query.name, ...formatWindowSelection(query, Date.parse(entry.window_start), Date.parse(entry.window_end)) }),
    ]));
  return ["approximate", "Not exact", `${formatCount(olderCount, "older result")} not exact${job.missing_input.length > 0 ? "" : " yet"}:`, links.slice(0, MAX_LINK_COUNT)];
}

/** An alert is [status, title, text], and optionally a list of links as [text, URL]. */
export function renderAlerts(alerts) {
  renderChildren("alerts", alerts, () =>
    alerts.map(([status, title, text, links = []]) =>
      createElement(
        "div",
        { class: `alert ${status}` },
        createElement("strong", {}, title),
        createElement("span", {}, text, links.map(([linkText, href]) => [" ", createElement("a", { href }, linkText)])),
      )));
}

export function renderQueryTabs(job, selectedName, nowMillis, selectQuery) {
  const tabs = job.queries.map((query) => ({
    name: query.name,
    selected: query.name === selectedName,
    status: getQueryStatus(job, query, nowMillis),
    window: formatDuration(query.window_size_millis) +
      (query.window_slide_millis === query.window_size_millis ? "" : ` by ${formatDuration(query.window_slide_millis)}`) +
      (query.window_offset_millis ? ` from ${formatDuration(query.window_offset_millis)}` : "") +
      (query.time_zone ? ` in ${query.time_zone}` : ""),
  }));
  renderChildren("queries", tabs, () =>
    tabs.map((tab) =>
      createElement(
        "button",
        { "aria-current": tab.selected, title: tab.name, onClick: () => selectQuery(tab.name) },
        createElement("strong", { class: "truncate" }, tab.name),
        createElement(
          "div",
          {},
          createElement("span", { class: "muted truncate", title: tab.window }, tab.window),
          tab.status === "neutral" ? createLabel("neutral", "no result yet") : createLabel(tab.status),
        ),
      )));
}

/** Returns the first usable version of the newest window that this page has seen. */
function findFirstVersion({ id, latest }) {
  const previous = firstVersions.get(id);
  if (previous?.window_end !== latest?.window_end || previous?.status === "unavailable") firstVersions.set(id, latest);
  return firstVersions.get(id);
}

/** The workers measure the rate as panes close, so that of a backfill is unknown while none does. */
function findInputRate(job) {
  if (job.id !== lastClose.jobId || job.closed_until !== lastClose.closedUntil) {
    lastClose = { jobId: job.id, closedUntil: job.closed_until, seenMillis: job.id === lastClose.jobId ? performance.now() : -Infinity };
  }
  return job.mode === "live" || performance.now() - lastClose.seenMillis < INPUT_RATE_TIMEOUT_MILLIS ? job.input_rows_per_second : null;
}

export function renderIndicators(job, query, cluster) {
  const formatOptional = (value, format) => (value === null || value === undefined ? "–" : format(value));
  const workers = cluster.nodes.filter((node) => node.role === "worker" && node.status !== "left");
  const failedCount = workers.filter((node) => node.status === "failed").length;
  const latest = job.mode === "live" ? findFirstVersion(query) : null;
  const delayMillis = latest && Date.parse(latest.published_at) - Date.parse(latest.window_end);
  const sourceLag = job.kafka_source?.lag_messages ?? null;
  const indicators = [
    ["Watermark", formatOptional(job.watermark, formatTime),
      findHolderName(job) ? `held by ${findHolderName(job)}` : formatOptional(job.watermark, (time) => `${formatDate(time)} UTC`)],
    ["Result delay", formatOptional(delayMillis, formatDuration), latest ? `until it was ${latest.status}` : "after the window's end"],
    ["Input", formatOptional(findInputRate(job), (rate) => `${formatCompact(Math.round(rate))}/s`), `rows, in ${formatCount(job.partition_count, "partition")}`],
    ["Rejected", job.rejections ? formatCompact(sumRejectedRecords(job)) : "–", formatRejections(job) || "records", sumRejectedRecords(job) > 0 && "unavailable"],
    job.kafka_source && ["Source lag", sourceLag === null ? "unknown" : formatCompact(sourceLag), `unread messages${job.kafka_source.lag_seconds ? `, ${formatDuration(job.kafka_source.lag_seconds * 1000)}` : ""}`, sourceLag === null && "unavailable"],
    ["Worker lag", formatOptional(job.lag_millis, formatDuration), "of the slowest partition"],
    ["Replay backlog", formatOptional(job.replay_backlog_millis, formatDuration), "of event time", job.replay_backlog_millis > 0 && "approximate"],
    ["Workers", `${workers.length - failedCount} of ${workers.length}`,
      job.unprotected_partition_count > 0 ? `${formatCount(job.unprotected_partition_count, "partition")} without a standby` : "no standby is missing",
      failedCount > 0 && "unavailable"],
  ].filter(Boolean);
  renderChildren("indicators", indicators, () =>
    indicators.map(([name, value, note, status]) =>
      createElement(
        "div",
        { class: `card ${status || ""}` },
        createElement("div", { class: "muted" }, name),
        createElement("div", { class: "value" }, value),
        createElement("div", { class: "muted" }, note),
      )));
}
