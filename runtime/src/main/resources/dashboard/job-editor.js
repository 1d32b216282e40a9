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
  /** The text whose removal of tables the user has been told of. */
  let confirmedText = null;
  /** Stays the same while one text is submitted again, so that a delayed attempt cannot create a cancelled job again. */
  let submission = {};
  /** Unsubmitted texts, by job ID. */
  const drafts = new Map();
  const getText = () => getElement("editor-text").value;
  const getJobPath = () => `v1/jobs/${encodeURIComponent(job.name)}`;
  const sendText = (method, path, headers) => client.sendJobFile(method, path, getText(), getElement("editor-token").value.trim(), headers);
  const addAction = (id, action) =>
    getElement(id).addEventListener("click", async ({ target }) => {
      target.disabled = true;
      await action().catch(showError);
      target.disabled = false;
    });
  const openEditor = async (editedJob) => {
    [job, confirmedText] = [editedJob, null];
    getElement("editor-title").textContent = job ? `Edit ${job.name}` : "New job";
    getElement("submit-button").textContent = job ? "Update job" : "Submit job";
    getElement("editor-text").value = job ? job.definition : (drafts.get(undefined) ?? TEMPLATE);
    getElement("draft-button").hidden = !job || !drafts.has(job.id);
    showOutput("");
    getElement("editor-dialog").showModal();
  };
  const submitJob = () => {
    if (submission.text !== getText()) submission = { text: getText(), id: crypto.getRandomValues(new Uint32Array(4)).join("-") };
    return sendText("POST", "v1/jobs", { "Submission-Id": submission.id });
  };
  const confirmRemovedTables = async () => {
    if (job.tables.length === 0 || confirmedText === getText()) return;
    const keptNames = (await sendText("POST", "v1/plans")).tables.map((name) => name.toLowerCase());
    const names = job.tables.map(({ name }) => name).filter((name) => !keptNames.includes(name.toLowerCase()));
    confirmedText = getText();
    if (names.length > 0) throw new Error(`This update deletes the table ${names.join(" and the table ")}, with all rows. To go on, click Update job again.`);
  };
  /** After a concurrent update, shows that definition beside the text, which the next click then sends. */
  const updateJob = async () => {
    await confirmRemovedTables();
    try {
      return await sendText("PUT", `${getJobPath()}?expected_version=${job.version}`, { "Job-Id": job.id });
    } catch (error) {
      const running = error.status === 409 ? await client.fetchJson(getJobPath()) : job;
      if (running.id !== job.id || running.version === job.version) throw error;
      [job, confirmedText] = [running, null];
      throw new Error(`Someone else has updated the job to the definition below. To replace it with your text, click Update job again.\n\n${running.definition}`);
    }
  };

  getElement("editor-text").addEventListener("input", () => drafts.set(job?.id, getText()));
  getElement("editor-dialog").addEventListener("close", () => (getElement("editor-token").value = ""));
  addAction("new-button", () => openEditor(null));
  addAction("edit-button", () => openEditor(getJob()));
  addAction("editor-close-button", async () => getElement("editor-dialog").close());
  addAction("draft-button", async () => {
    getElement("editor-text").value = drafts.get(job.id);
    getElement("draft-button").hidden = true;
    showOutput(`The running definition, for comparison:\n\n${job.definition}`);
  });
  addAction("explain-button", async () => {
    const { plan, warnings } = await sendText("POST", "v1/plans");
    showOutput([...warnings.map((warning) => `Warning: ${warning}`), plan].join("\n\n"));
  });
  addAction("submit-button", async () => {
    const reply = await (job ? updateJob() : submitJob());
    drafts.delete(job?.id);
    submission = {};
    getElement("editor-dialog").close();
    selectJob(job?.name ?? reply.name);
  });
}
