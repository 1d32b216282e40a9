import { createElement, createPlaceholder, createTable, getElement, renderChildren } from "./dom.js";
import { formatDate, formatDigits, formatTime } from "./format.js";
import { sumRejectedRecords } from "./input-alerts.js";

function formatEntry(entry) {
  const sender = entry.origin ?? [entry.producer_id, entry.producer_sequence, `record ${entry.index}`].filter((part) => part != null).join(" · ");
  return [`${formatDate(entry.rejected_at)} ${formatTime(entry.rejected_at)}`, entry.reason, entry.message, createElement("code", {}, entry.record), sender];
}

/** One page of the job's rejected list, which is loaded only while the panel is open. */
export class RejectedPanel {
  #client;
  #requestRender;
  #jobId = null;
  #cursor = null;
  #requestId = null;
  #page = null;
  #followsNewest = false;

  constructor(client, requestRender) {
    this.#client = client;
    this.#requestRender = requestRender;
    const selectPage = (cursor, followsNewest = false) => {
      [this.#cursor, this.#followsNewest] = [cursor, followsNewest];
      requestRender();
    };
    getElement("rejected-first-button").addEventListener("click", () => selectPage(null));
    getElement("rejected-next-button").addEventListener("click", () => selectPage(this.#page.next));
    getElement("rejected-last-button").addEventListener("click", () => selectPage(this.#page.next, true));
  }

  renderPanel(job) {
    if (job.id !== this.#jobId) [this.#jobId, this.#cursor, this.#page, this.#followsNewest] = [job.id, null, null, false];
    const recordCount = job.rejections ? sumRejectedRecords(job) : 0;
    getElement("rejected-title").textContent = `Rejected records (${formatDigits(recordCount)})`;
    if (!getElement("rejected-card").open) return;
    this.#loadPage(job, recordCount);
    getElement("rejected-first-button").disabled = this.#cursor === null;
    for (const id of ["rejected-next-button", "rejected-last-button"]) getElement(id).disabled = !this.#page?.next;
    renderChildren("rejected", [this.#page?.requestId], () =>
      this.#page?.rejected.length > 0
        ? createTable(["time (UTC)", "reason", "cause", "record", "from"], this.#page.rejected.map(formatEntry))
        : createPlaceholder(this.#page ? "No rejected record is listed here" : "Loading…"));
  }

  /** Only the last page can grow, so a new rejection reloads no other. */
  async #loadPage(job, recordCount) {
    const pageId = `${job.id}/${this.#cursor}`;
    const requestId = `${pageId}/${recordCount}`;
    if (requestId === this.#requestId || (this.#page?.pageId === pageId && this.#page.next)) return;
    this.#requestId = requestId;
    try {
      const page = await this.#client.fetchJson(`v1/jobs/${encodeURIComponent(job.name)}/rejected${this.#cursor === null ? "" : `?cursor=${this.#cursor}`}`);
      if (pageId !== `${this.#jobId}/${this.#cursor}`) return;
      this.#page = { ...page, pageId, requestId };
      if (this.#followsNewest && page.next) this.#cursor = page.next;
      getElement("rejected-note").textContent = "";
      this.#requestRender();
    } catch (error) {
      getElement("rejected-note").textContent = error.message;
      // The next render repeats the request.
      this.#requestId = null;
    }
  }
}
