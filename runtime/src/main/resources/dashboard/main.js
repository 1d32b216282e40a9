import { renderRacks, renderRecoveries } from "./cluster-panel.js";
import { createLabel, getElement, renderChildren, renderOptions } from "./dom.js";
import { formatDuration } from "./format.js";
import { GatewayClient, sleep } from "./gateway-client.js";
import { getLateRecordCount } from "./input-alerts.js";
import { renderOperatorGraph } from "./operator-graph.js";
import { isStale, listJobAlerts, renderAlerts, renderIndicators, renderQueryTabs } from "./overview.js";
import { QueryPanel } from "./query-panel.js";

const POLL_INTERVAL_MILLIS = 1000;
const RETRY_DELAY_MILLIS = 300;
const DISCONNECTED_AFTER_MILLIS = 4000;

const client = new GatewayClient();
const queryPanel = new QueryPanel(client, requestRender);

/** The last complete poll. `receivedMillis` is on the monotonic clock. */
let snapshot = { cluster: null, job: null, receivedMillis: performance.now() };
let lastErrorText = "";
let renderRequested = false;

/** The selection is in the URL's fragment, so that a view can be bookmarked. */
const getSelection = (name) => new URLSearchParams(location.hash.slice(1)).get(name);

function setSelection(selection) {
  location.hash = new URLSearchParams(selection).toString();
}

async function pollStatus() {
  const cluster = await client.fetchJson("v1/cluster");
  const receivedMillis = performance.now();
  client.updateGateways(cluster);
  const jobName = cluster.jobs.includes(getSelection("job")) ? getSelection("job") : cluster.jobs[0];
  const job = jobName === undefined ? null : await client.fetchJson(`v1/jobs/${encodeURIComponent(jobName)}`);
  snapshot = { cluster, job, receivedMillis };
  lastErrorText = "";
}

async function pollForever() {
  for (;;) {
    try {
      if (!document.hidden) await pollStatus();
      requestRender();
      await sleep(POLL_INTERVAL_MILLIS);
    } catch (error) {
      lastErrorText = error.message;
      await (error.status === 401 || error.status === 403 ? promptForToken(error.message) : sleep(RETRY_DELAY_MILLIS));
    }
  }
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
      renderPage();
    });
  }
}

function renderPage() {
  const { cluster, job, receivedMillis } = snapshot;
  const ageMillis = performance.now() - receivedMillis;
  const disconnected = ageMillis > DISCONNECTED_AFTER_MILLIS;
  // The gateway's clock decides what is overdue, since the viewer's may be wrong.
  const nowMillis = cluster && Date.parse(cluster.time) + ageMillis;
  const alerts = disconnected
    ? [["stale", "Stale", `No gateway has answered for ${formatDuration(ageMillis)}, so this page is out of date. ${lastErrorText}`]]
    : job ? listJobAlerts(job, nowMillis) : [];
  renderAlerts(alerts);
  document.title = [alerts[0]?.[1], job?.name, "Ridethrough"].filter(Boolean).join(" · ");
  document.body.classList.toggle("disconnected", disconnected);
  if (!cluster) return;

  renderChildren("connection", [cluster.gateway, disconnected], () => [
    `via ${cluster.gateway}`,
    disconnected ? createLabel("stale", "disconnected") : createLabel("active", "connected"),
  ]);
  renderChildren("job-state", [job?.state, job?.mode], () =>
    job ? [createLabel(job.state), createLabel("neutral", job.mode ?? "starting")] : []);
  renderOptions("job-select", cluster.jobs, job?.name);
  getElement("job-select").hidden = getElement("job").hidden = !job;
  getElement("no-job").hidden = Boolean(job);
  renderRacks(cluster);
  renderRecoveries(job, nowMillis);
  const query = job?.queries.find(({ name }) => name === getSelection("query")) ?? job?.queries[0];
  queryPanel.selectQuery(job, query);
  if (query) renderJob(job, query, cluster, nowMillis, disconnected);
}

function renderJob(job, query, cluster, nowMillis, disconnected) {
  const { displayed, connected } = queryPanel.feed;
  queryPanel.feed.updateLateRecords(getLateRecordCount(job));
  renderIndicators(job, query, cluster);
  renderQueryTabs(job, query.name, nowMillis, (name) => setSelection({ job: job.name, query: name }));
  queryPanel.renderPanel(disconnected || !connected || (displayed !== null && isStale(job, query, displayed.window_end, nowMillis)));
  getElement("backup-mode").textContent = `mode: ${job.backup_mode}`;
  renderOperatorGraph(job);
}

getElement("job-select").addEventListener("change", (event) => setSelection({ job: event.target.value }));
getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  client.setToken(getElement("token-input").value.trim());
  event.target.reset();
  getElement("token-dialog").close();
});
// A hidden tab releases its stream, since a browser opens only six connections to one server.
document.addEventListener("visibilitychange", () => document.hidden && queryPanel.selectQuery(null, undefined));
window.addEventListener("hashchange", requestRender);
window.addEventListener("resize", requestRender);
setInterval(requestRender, POLL_INTERVAL_MILLIS);
pollForever();
