import { recordCosts } from "./backup-policy.js";
import { createOutageAlert, listClusterAlerts } from "./cluster-alerts.js";
import { renderRacks, renderRecoveries } from "./cluster-panel.js";
import { createLabel, getElement, renderChildren, renderOptions } from "./dom.js";
import { formatDuration } from "./format.js";
import { GatewayClient, sleep } from "./gateway-client.js";
import { getLateRecordCount } from "./input-alerts.js";
import { addJobEditor } from "./job-editor.js";
import { LoadPanel } from "./load-panel.js";
import { renderOperatorGraph } from "./operator-graph.js";
import { addFeedStatus, isStale, listJobAlerts, renderAlerts, renderIndicators, renderQueryTabs } from "./overview.js";
import { QueryPanel } from "./query-panel.js";
import { RejectedPanel } from "./rejected-panel.js";
import { formatLink, getSelectedKey, getSelection, hasSelectedKey, selectKey, updateSelection } from "./selection.js";

const POLL_INTERVAL_MILLIS = 1000;
const RETRY_DELAY_MILLIS = 300;
const DISCONNECTED_AFTER_MILLIS = 4000;
const WINDOW_FIELDS = ["window_kind", "window_size_millis", "window_slide_millis", "window_offset_millis", "time_zone"];

const client = new GatewayClient();
const queryPanel = new QueryPanel(client, requestRender);
const loadPanel = new LoadPanel(client);
const rejectedPanel = new RejectedPanel(client, requestRender);

/** The last complete poll. `receivedMillis` is on the monotonic clock. */
let snapshot = { cluster: null, job: null, receivedMillis: performance.now() };
let lastErrorText = "";
let renderRequested = false;
/** The last list of brokers, which is polled only while `snapshot` is out of date. */
let brokerSnapshot = { brokers: null, receivedMillis: -Infinity };
let resumePolling = () => {};

function setSelection(selection) {
  location.assign(formatLink(selection));
}

/** Keeps the selected group if the other query has the same key columns, and the selected window if it has the same windows. */
function selectQuery(job, current, name) {
  const formatKeyNames = (query) => JSON.stringify(query.key_columns.map((column) => column.name));
  const key = getSelectedKey(current);
  const next = job.queries.find((query) => query.name === name);
  const keepsKey = key && formatKeyNames(current) === formatKeyNames(next);
  const keepsWindow = WINDOW_FIELDS.every((field) => current[field] === next[field]);
  const windowEntries = ["window", "end"].map((parameter) => [parameter, getSelection(parameter)]).filter(([, value]) => keepsWindow && value !== null);
  setSelection({ job: job.name, query: name, ...Object.fromEntries(windowEntries) });
  if (keepsKey) selectKey(key, { replace: true });
}

async function pollStatus() {
  const cluster = await client.fetchJson("v1/cluster");
  const receivedMillis = performance.now();
  client.updateGateways(cluster);
  if (getSelection("job") === null && cluster.jobs.length > 0) updateSelection({ job: cluster.jobs[0] }, { replace: true });
  const jobName = getSelection("job");
  const job = cluster.jobs.includes(jobName) ? await client.fetchJson(`v1/jobs/${encodeURIComponent(jobName)}`) : null;
  if (job) recordCosts(job, receivedMillis);
  snapshot = { cluster, job, receivedMillis };
  lastErrorText = "";
}

async function pollForever() {
  for (;;) {
    try {
      if (!document.hidden) await pollStatus();
      requestRender();
      await Promise.race([sleep(POLL_INTERVAL_MILLIS), new Promise((resolve) => (resumePolling = resolve))]);
    } catch (error) {
      lastErrorText = error.message;
      await (error.status === 401 || error.status === 403 ? promptForToken(error.message) : sleep(RETRY_DELAY_MILLIS));
    }
  }
}

/** This request needs no log, so it distinguishes failed brokers from failed gateways. */
async function pollBrokersForever() {
  for (;;) {
    await sleep(POLL_INTERVAL_MILLIS);
    if (document.hidden || performance.now() - snapshot.receivedMillis < 2 * POLL_INTERVAL_MILLIS) continue;
    await client.fetchJson("v1/brokers").then(({ brokers }) => (brokerSnapshot = { brokers, receivedMillis: performance.now() }), console.debug);
  }
}

/** Returns an alert if the URL names a job, a query or key columns that do not exist. */
function findSelectionAlert(cluster, job, query) {
  const jobName = getSelection("job");
  if (cluster && jobName !== null && !cluster.jobs.includes(jobName)) {
    const links = cluster.jobs.map((name) => [name, formatLink({ job: name })]);
    return ["unavailable", "Not found", `Job "${jobName}" does not exist.${links.length > 0 ? " Jobs:" : ""}`, links];
  }
  if (!job || (query && (!hasSelectedKey() || getSelectedKey(query)))) return null;
  const text = query ? `The URL does not name the key columns of query "${query.name}".` : `Job "${job.name}" has no query "${getSelection("query")}".`;
  return ["unavailable", "Not found", `${text} Queries:`, job.queries.map(({ name }) => [name, formatLink({ job: job.name, query: name })])];
}

function promptForToken(reason) {
  const dialog = getElement("token-dialog");
  getElement("token-reason").textContent = reason;
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
}

function requestRender() {
  if (!renderRequested) {
    renderRequested = true;
    requestAnimationFrame(() => {
      renderRequested = false;
      renderOrReportError();
    });
  }
}

/** A failed render leaves some panels with earlier values, so it hides them all until one succeeds. */
function renderOrReportError() {
  try {
    document.body.classList.remove("render-failed");
    renderPage();
  } catch (error) {
    document.body.classList.add("render-failed");
    document.title = "Page error · Ridethrough";
    renderAlerts([["failed", "Page error", `The results cannot be displayed: ${error.message}`, [["Reset the selection", formatLink({})]]]]);
    throw error;
  }
}

function renderPage() {
  const { cluster, receivedMillis } = snapshot;
  const polledJob = snapshot.job?.name === getSelection("job") ? snapshot.job : null;
  const job = polledJob && addFeedStatus(polledJob, queryPanel.feed);
  if (job?.queries.length > 0 && getSelection("query") === null) updateSelection({ query: job.queries[0].name }, { replace: true });
  const namedQuery = job?.queries.find(({ name }) => name === getSelection("query"));
  const selectionAlert = findSelectionAlert(cluster, job, namedQuery);
  const query = selectionAlert ? undefined : namedQuery;
  const ageMillis = performance.now() - receivedMillis;
  const disconnected = ageMillis > DISCONNECTED_AFTER_MILLIS;
  // The gateway's clock decides what is overdue, since the viewer's may be wrong.
  const nowMillis = cluster && Date.parse(cluster.time) + ageMillis;
  const brokers = performance.now() - brokerSnapshot.receivedMillis < DISCONNECTED_AFTER_MILLIS ? brokerSnapshot.brokers : null;
  const alerts = disconnected
    ? [getElement("token-dialog").open ? ["stale", "Token needed", lastErrorText] : createOutageAlert(brokers, formatDuration(ageMillis), lastErrorText)]
    : [...(cluster ? listClusterAlerts(cluster) : []), ...(job ? listJobAlerts(job, nowMillis) : [])];
  if (selectionAlert) alerts.unshift(selectionAlert);
  renderAlerts(alerts);
  document.title = [alerts[0]?.[1], job?.name, "Ridethrough"].filter(Boolean).join(" · ");
  document.body.classList.toggle("disconnected", disconnected);
  getElement("sign-out-button").hidden = !client.hasToken();
  if (!cluster) return;

  renderChildren("connection", [cluster.gateway, disconnected], () => [
    `via ${cluster.gateway}`,
    disconnected ? createLabel("stale", "disconnected") : createLabel("active", "connected"),
  ]);
  renderChildren("job-state", [job?.state, job?.mode], () =>
    job ? [createLabel(job.state), createLabel("neutral", job.mode ?? "starting")] : []);
  renderOptions("job-select", cluster.jobs, job?.name);
  getElement("job-select").hidden = cluster.jobs.length === 0;
  getElement("no-job").hidden = cluster.jobs.length > 0;
  getElement("job").hidden = !query;
  getElement("edit-button").hidden = !job;
  renderRacks(disconnected && brokers ? { ...cluster, brokers } : cluster);
  renderRecoveries(job, nowMillis);
  queryPanel.selectQuery(job, query);
  if (query) renderJob(job, query, cluster, nowMillis, disconnected);
}

function renderJob(job, query, cluster, nowMillis, disconnected) {
  const { displayed, connected } = queryPanel.feed;
  queryPanel.feed.updateLateRecords(getLateRecordCount(job));
  renderIndicators(job, snapshot.job.queries.find(({ id }) => id === query.id), cluster);
  renderQueryTabs(job, query.name, nowMillis, (name) => selectQuery(job, query, name));
  queryPanel.renderPanel(disconnected || !connected || (displayed !== null && isStale(job, query, displayed.window_end, nowMillis)));
  getElement("backup-mode").textContent = `mode: ${job.backup_mode}`;
  renderOperatorGraph(job);
  loadPanel.renderPanel(job);
  rejectedPanel.renderPanel(job);
}

getElement("job-select").addEventListener("change", (event) => setSelection({ job: event.target.value }));
getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  client.setToken(getElement("token-input").value.trim());
  event.target.reset();
  getElement("token-dialog").close();
});
getElement("sign-out-button").addEventListener("click", () => {
  client.setToken("");
  location.reload();
});
// A hidden tab releases its stream, since a browser opens only six connections to one server.
document.addEventListener("visibilitychange", () => (document.hidden ? queryPanel.closeFeed() : resumePolling()));
window.addEventListener("hashchange", () => {
  if (getSelection("job") !== snapshot.job?.name) resumePolling();
  requestRender();
});
addJobEditor(client, () => snapshot.job, (name) => {
  setSelection({ job: name });
  resumePolling();
});
window.addEventListener("resize", requestRender);
document.addEventListener("toggle", requestRender, { capture: true });
setInterval(requestRender, POLL_INTERVAL_MILLIS);
pollForever();
pollBrokersForever();
