import { getElement } from "./dom.js";

const LINE_HEIGHT_PIXELS = 18;
const TEMPLATE = `SET 'pipeline.name' = 'shop';
SET 'error_budget' = '0.5%';

CREATE TABLE orders (
  customer_id BIGINT,
  country STRING,
  amount DECIMAL(12,2),
  ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '0.5' SECOND
) WITH ('partition_key' = 'customer_id');

CREATE MATERIALIZED VIEW revenue_1m AS
SELECT window_start, window_end, country, SUM(amount) AS revenue
FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, country;
`;

function showOutput(text, isError = false) {
  getElement("editor-output").textContent = text;
  getElement("editor-output").className = isError ? "failed" : "";
}

/** Selects the line that an error names. */
function showError(error) {
  showOutput(error.message, true);
  const input = getElement("editor-text");
  const lineIndex = /^line (\d+)/.exec(error.message)?.[1] - 1;
  const lines = input.value.split("\n");
  if (!(lineIndex < lines.length)) return;
  const start = lines.slice(0, lineIndex).reduce((sum, line) => sum + line.length + 1, 0);
  input.focus();
  input.setSelectionRange(start, start + lines[lineIndex].length);
  input.scrollTop = lineIndex * LINE_HEIGHT_PIXELS - input.clientHeight / 2;
}

/** `getJob` returns the status of the selected job, and `selectJob` takes the name of a submitted one. */
export function addJobEditor(client, getJob, selectJob) {
  /** The job that is edited, as it was when its text was read; null for a new one. */
  let job = null;
  /** Unsubmitted texts, by job ID and version. */
  const drafts = new Map();
  const getDraftId = () => job && `${job.id}/${job.version}`;
  const sendText = (method, path) => client.sendJobFile(method, path, getElement("editor-text").value, getElement("editor-token").value.trim());
  const addAction = (id, action) =>
    getElement(id).addEventListener("click", async ({ target }) => {
      target.disabled = true;
      await action().catch(showError);
      target.disabled = false;
    });
  const openEditor = async (editedJob) => {
    job = editedJob;
    getElement("editor-title").textContent = job ? `Edit ${job.name}` : "New job";
    getElement("submit-button").textContent = job ? "Update job" : "Submit job";
    getElement("editor-text").value = drafts.get(getDraftId()) ?? job?.definition ?? TEMPLATE;
    showOutput("");
    getElement("editor-dialog").showModal();
  };

  getElement("editor-text").addEventListener("input", ({ target }) => drafts.set(getDraftId(), target.value));
  addAction("new-button", () => openEditor(null));
  addAction("edit-button", () => openEditor(getJob()));
  addAction("editor-close-button", async () => getElement("editor-dialog").close());
  addAction("explain-button", async () => {
    const { plan, warnings } = await sendText("POST", "v1/plans");
    showOutput([...warnings.map((warning) => `Warning: ${warning}`), plan].join("\n\n"));
  });
  addAction("submit-button", async () => {
    const reply = await (job ? sendText("PUT", `v1/jobs/${encodeURIComponent(job.name)}?expected_version=${job.version}`) : sendText("POST", "v1/jobs"));
    drafts.delete(getDraftId());
    getElement("editor-dialog").close();
    selectJob(job?.name ?? reply.name);
  });
}
