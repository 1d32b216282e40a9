import { renderChart } from "./chart.js";
import { createLabel, getElement, renderChildren, renderOptions } from "./dom.js";
import { formatCount, formatDate, formatKey, formatTime } from "./format.js";
import { getGroupId, ResultFeed } from "./result-feed.js";
import { arrangeGroups, listMeasureNames, renderGroups, renderRanking } from "./result-table.js";

/** The chart, the ranking and the group table of the selected query. */
export class QueryPanel {
  feed = null;
  #client;
  #requestRender;
  #feedId = null;
  #columnName;
  #rowIndex = 0;
  #arrangementInputs = [];
  #arrangement;

  constructor(client, requestRender) {
    this.#client = client;
    this.#requestRender = requestRender;
    getElement("group-viewport").addEventListener("scroll", requestRender);
    getElement("follow-button").addEventListener("click", () => this.feed.pinWindow(null));
    for (const id of ["group-search", "group-order"]) {
      getElement(id).addEventListener("input", () => {
        getElement("group-viewport").scrollTop = 0;
        requestRender();
      });
    }
    getElement("column-select").addEventListener("change", (event) => {
      this.#columnName = event.target.value;
      requestRender();
    });
  }

  /** Follows `query`, or nothing if it is undefined. A resubmitted job has a new ID. */
  selectQuery(job, query) {
    const feedId = query ? `${job.id}/${query.name}` : null;
    if (feedId === this.#feedId) return;
    this.#feedId = feedId;
    this.feed?.close();
    this.feed = query ? new ResultFeed(this.#client, job.name, query, this.#requestRender) : null;
    this.#columnName = query && listMeasureNames(query)[0];
    this.#rowIndex = 0;
    getElement("group-search").value = "";
    getElement("group-viewport").scrollTop = 0;
  }

  renderPanel(stale) {
    const { feed } = this;
    const { query, displayed } = feed;
    const arrangement = this.#arrangeGroups();
    if (feed.selectedKey === null && arrangement.groups.length > 0) feed.selectGroup(arrangement.groups[0].key);
    const keyText = feed.selectedKey === null ? query.name : formatKey(feed.selectedKey);
    getElement("results").classList.toggle("ranked", query.ranking_limit !== null);
    this.#renderWindowHeader(stale && feed.pinnedStartMillis === null);
    renderGroups(feed, arrangement, this.#columnName, (key) => feed.selectGroup(key));

    const measureNames = listMeasureNames(query);
    const subject = query.ranking_limit ? `rank ${this.#rowIndex + 1} in ${keyText}` : keyText;
    getElement("chart-title").textContent = this.#columnName ? `${this.#columnName} of ${subject}` : subject;
    getElement("column-select").hidden = measureNames.length < 2;
    renderOptions("column-select", measureNames, this.#columnName);
    renderChart(feed, this.#columnName, this.#rowIndex);

    if (query.ranking_limit) {
      const selectedId = feed.selectedKey && getGroupId(feed.selectedKey);
      const group = displayed?.groups.find((candidate) => getGroupId(candidate.key) === selectedId);
      getElement("ranking-title").textContent = `Top ${query.ranking_limit} of ${keyText}`;
      renderRanking(query, group, this.#columnName, this.#rowIndex, (rowIndex) => {
        this.#rowIndex = rowIndex;
        this.#requestRender();
      });
    }
  }

  /** Sorts again only when an input has changed, and not at every scroll event. */
  #arrangeGroups() {
    const inputs = [this.feed.displayed, this.#columnName, getElement("group-search").value, getElement("group-order").value];
    if (inputs.some((input, index) => input !== this.#arrangementInputs[index])) {
      this.#arrangementInputs = inputs;
      this.#arrangement = arrangeGroups(...inputs);
    }
    return this.#arrangement;
  }

  #renderWindowHeader(stale) {
    const { displayed, pinnedStartMillis } = this.feed;
    const title = getElement("window-title");
    title.textContent = displayed ? `${formatTime(displayed.window_start)} – ${formatTime(displayed.window_end)} UTC` : "Groups";
    title.title = displayed ? `${formatDate(displayed.window_start)}, version ${displayed.version}` : "";
    const statuses = displayed ? [displayed.status, ...(stale ? ["stale"] : [])] : [];
    const lateRecordCount = this.feed.lateRecordCounts.get(Date.parse(displayed?.window_start));
    const labels = statuses.map((status) => [status]);
    if (lateRecordCount) labels.push(["late", `omits ${formatCount(lateRecordCount, "late record")}`]);
    renderChildren("window-status", labels, () => labels.map((label) => createLabel(...label)));
    getElement("groups-card").className = `card ${statuses.at(-1) ?? ""}`;
    getElement("follow-button").hidden = pinnedStartMillis === null;
  }
}
