import { renderChart, renderReadout } from "./chart.js";
import { addKeyNavigation, createLabel, getElement, renderChildren, renderOptions } from "./dom.js";
import { formatCount, formatDate, formatKey, formatWindow } from "./format.js";
import { getEndMillis, getGroupId, ResultFeed } from "./result-feed.js";
import { arrangeGroups, isGroupVisible, listMeasureNames, markOverflow, renderGroups, renderRanking, scrollToGroup } from "./result-table.js";
import { formatWindowSelection, getSelectedInteger, getSelectedKey, getSelection, selectKey, updateSelection } from "./selection.js";
import { addWindowControls } from "./window-controls.js";

/** For each control: its element ID, its parameter in the URL, and its default value. */
const ARRANGEMENT_CONTROLS = [["group-search", "filter", ""], ["group-order", "order", "descending"]];

const MAX_UNSCROLLED_RANK_COUNT = 25;

const getRowIndex = () => (getSelectedInteger("rank") || 1) - 1;

/** A ranking has one line in the table of groups, and any other group one for each row. */
const getLineRowIndex = (query) => (query.ranking_limit ? 0 : getRowIndex());

/** `rowIndex` applies to the lines of the table. A result's groups have none. */
function findGroupIndex(groups, key, rowIndex) {
  const groupId = getGroupId(key);
  return groups.findIndex((group) => group.rowIndex === rowIndex && getGroupId(group.key) === groupId);
}

/** The chart, the ranking and the group table of the selected query. */
export class QueryPanel {
  feed = null;
  #client;
  #requestRender;
  #feedId = null;
  #allowsLateness = false;
  #columnName;
  #selectedGroup;
  #revealsSelection = false;
  #selectedIndex = -1;
  #arrangementInputs = [];
  #arrangement;

  constructor(client, requestRender) {
    this.#client = client;
    this.#requestRender = requestRender;
    getElement("group-viewport").addEventListener("scroll", (event) => {
      getElement("group-header").scrollLeft = event.target.scrollLeft;
      requestRender();
    });
    getElement("ranking").addEventListener("scroll", requestRender);
    // Back and Forward restore another selection, so the table returns to its first rows.
    window.navigation?.addEventListener("navigate", ({ navigationType }) => {
      if (navigationType !== "traverse") return;
      this.#selectedIndex = -1;
      getElement("group-viewport").scrollTop = 0;
    });
    addWindowControls(() => this.feed);
    for (const [id, name, defaultValue] of ARRANGEMENT_CONTROLS) {
      const restoreValue = () => (getElement(id).value = getSelection(name) ?? defaultValue);
      restoreValue();
      window.addEventListener("hashchange", restoreValue);
      getElement(id).addEventListener("input", ({ target }) => {
        updateSelection({ [name]: target.value === defaultValue ? null : target.value }, { replace: true });
        this.#revealsSelection = false;
        this.#selectedIndex = -1;
        getElement("group-viewport").scrollTop = 0;
        requestRender();
      });
    }
    getElement("column-select").addEventListener("change", (event) => updateSelection({ column: event.target.value }));
    this.#addKeyListeners();
  }

  /** Scrolls to a group that the user has just selected. A reload or Back leaves the table at its top. */
  #selectGroup(line, options) {
    this.#revealsSelection = true;
    this.#selectLine(line, options);
    this.#requestRender();
  }

  #selectLine({ key, rowIndex }, options) {
    selectKey(key, options, this.feed.query.ranking_limit ? {} : { rank: rowIndex > 0 ? rowIndex + 1 : null });
  }

  /** A step by key replaces the history entry, so that Back does not repeat every step. */
  #addKeyListeners() {
    addKeyNavigation("group-viewport", () => {
      const { groups } = this.#arrangeGroups();
      return [groups, findGroupIndex(groups, getSelectedKey(this.feed.query), getLineRowIndex(this.feed.query))];
    }, (group) => this.#selectGroup(group, { replace: true }));
    addKeyNavigation("ranking", () => [[...(this.#selectedGroup?.rows ?? []).keys()], getRowIndex()], (rowIndex) => {
      getElement("ranking").children[rowIndex + 1]?.scrollIntoView({ block: "nearest" });
      updateSelection({ rank: rowIndex + 1 }, { replace: true });
    });
    addKeyNavigation("chart", () => {
      const entries = [...this.feed.history.values()].sort((left, right) => left.endMillis - right.endMillis);
      return [entries, entries.findIndex((entry) => entry.endMillis === getEndMillis(this.feed.displayed))];
    }, (entry) => updateSelection(formatWindowSelection(this.feed.query, entry.startMillis, entry.endMillis), { replace: true }));
    getElement("group-search").addEventListener("keydown", (event) => {
      if (event.key !== "Enter") return;
      const { groups } = this.#arrangeGroups();
      const group = groups.find(({ key }) => Object.values(key).includes(event.target.value.trim())) ?? groups[0];
      if (group) this.#selectGroup(group);
    });
  }

  /** The next render opens a new feed. */
  closeFeed() {
    this.feed?.close();
    this.feed = null;
    this.#selectedIndex = -1;
  }

  /** Follows `query`, or nothing if it is undefined. A resubmitted job or a redefined query has a new ID. */
  selectQuery(job, query) {
    this.#allowsLateness = job?.source.allowed_lateness_millis > 0;
    const feedId = query ? `${job.id}/${query.name}/${query.id}` : null;
    if (feedId !== this.#feedId) {
      this.#feedId = feedId;
      this.closeFeed();
      getElement("group-viewport").scrollTop = 0;
    }
    if (query) this.feed ??= new ResultFeed(this.#client, job.name, query, this.#requestRender);
  }

  renderPanel(stale) {
    const { feed } = this;
    const { query, displayed } = feed;
    const measureNames = listMeasureNames(query);
    this.#columnName = measureNames.find((name) => name === getSelection("column")) ?? measureNames[0];
    const arrangement = this.#arrangeGroups();
    if (getSelectedKey(query) === null && arrangement.groups.length > 0) this.#selectLine(arrangement.groups[0], { replace: true });
    feed.pinWindow(getSelectedInteger("window"), getSelectedInteger("end"));
    feed.selectGroup(getSelectedKey(query));
    const entry = feed.history.get(getEndMillis(displayed));
    this.#selectedGroup = entry ? entry.group : displayed?.groups[findGroupIndex(displayed.groups, feed.selectedKey)];

    const keyText = feed.selectedKey === null ? query.name : formatKey(feed.selectedKey);
    getElement("results").classList.toggle("ranked", query.ranking_limit !== null);
    this.#renderWindowHeader(stale && feed.pinned === null);
    renderGroups(feed, arrangement, this.#columnName, getLineRowIndex(query), (line) => this.#selectGroup(line));
    this.#scrollToSelection(arrangement.groups);

    const rowIndex = getRowIndex();
    getElement("results").style.setProperty("--ranking-rows", Math.min(query.ranking_limit ?? 0, MAX_UNSCROLLED_RANK_COUNT));
    const subject = query.ranking_limit ? `rank ${rowIndex + 1} in ${keyText}` : rowIndex > 0 || this.#selectedGroup?.rows.length > 1 ? `row ${rowIndex + 1} of ${keyText}` : keyText;
    getElement("chart-title").textContent = this.#columnName ? `${this.#columnName} of ${subject}` : subject;
    getElement("column-select").hidden = measureNames.length < 2;
    renderOptions("column-select", measureNames, this.#columnName);
    renderReadout(feed, this.#selectedGroup, this.#columnName, rowIndex);
    renderChart(feed, this.#columnName, rowIndex);

    if (query.ranking_limit) {
      getElement("ranking-title").textContent = `Top ${query.ranking_limit} of ${keyText}`;
      renderRanking(query, this.#selectedGroup, this.#columnName, rowIndex, (index) => updateSelection({ rank: index + 1 }));
    }
    ["group-viewport", "ranking"].forEach(markOverflow);
  }

  /** Follows a group that the user has selected through new results, until the user scrolls away from it. */
  #scrollToSelection(groups) {
    const index = findGroupIndex(groups, this.feed.selectedKey, getLineRowIndex(this.feed.query));
    const followsSelection = this.#revealsSelection || isGroupVisible(this.#selectedIndex);
    if (followsSelection && index >= 0 && (this.#revealsSelection || index !== this.#selectedIndex)) scrollToGroup(index);
    this.#selectedIndex = followsSelection ? index : -1;
    this.#revealsSelection = false;
  }

  /** Sorts again only when an input has changed, and not at every scroll event. */
  #arrangeGroups() {
    const inputs = [this.feed.displayed, this.feed.query.ranking_limit !== null, this.#columnName, getElement("group-search").value, getElement("group-order").value];
    if (inputs.some((input, index) => input !== this.#arrangementInputs[index])) {
      this.#arrangementInputs = inputs;
      this.#arrangement = arrangeGroups(...inputs);
    }
    return this.#arrangement;
  }

  #renderWindowHeader(stale) {
    const { displayed, pinned } = this.feed;
    const title = getElement("window-title");
    title.textContent = displayed ? `${formatWindow(displayed.window_start, displayed.window_end)} UTC` : "Groups";
    title.title = displayed ? `${formatDate(displayed.window_start)}, version ${displayed.version}` : "";
    const statuses = displayed ? [displayed.status, ...(stale ? ["stale"] : [])] : [];
    const lateRecordCount = this.feed.lateRecordCounts.get(getEndMillis(displayed));
    const labels = statuses.map((status) => [status]);
    if (displayed && Number(displayed.revision) > 0) labels.push(["neutral", `revision ${displayed.revision}`]);
    if (displayed && this.#allowsLateness) labels.push(["neutral", displayed.final ? "final" : "not final"]);
    if (lateRecordCount) labels.push(["late", `omits ${formatCount(lateRecordCount, "late record")}`]);
    renderChildren("window-status", labels, () => labels.map((label) => createLabel(...label)));
    getElement("groups-card").className = `card ${statuses.at(-1) ?? ""}`;
    getElement("follow-button").hidden = pinned === null;
  }
}
