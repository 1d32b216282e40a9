import { parseResultJson, sleep } from "./gateway-client.js";
import { selectGroupRecords } from "./group-csv.js";

export const HISTORY_WINDOW_COUNT = 36;
const RECONNECT_DELAY_MILLIS = 500;

/** A gateway accepts request lines of 4 kB, and a cursor repeats the filter in Base64. */
const MAX_KEY_FILTER_LENGTH = 2000;

/** Compares values as text, which is how a URL holds them. */
export const getGroupId = (key) => key && JSON.stringify(Object.values(key).map((value) => value?.toString()));

/** `group` is undefined if the result does not list it. */
export const getGroupStatus = (result, group) => group?.status ?? (result.status === "unavailable" ? "unavailable" : "neutral");

export const getEndMillis = (result) => Date.parse(result?.window_end);

/**
 * One query's results: every group of the displayed window, and the history of one group. Versions
 * arrive by stream and by request in any order, and the larger version of a window wins. A response
 * or an event also replaces what was shown before its request, because a restore discards versions.
 */
export class ResultFeed {
  /** The newest window's result, or the pinned window's. */
  displayed = null;
  selectedKey = null;
  connected = false;

  /** {startMillis, endMillis}, or null to follow the newest window. Only cumulative windows need `endMillis`. */
  pinned = null;

  /** Of the newest window with a result that the stream has delivered: {endMillis, status}. */
  newest = null;

  /** By window end: {startMillis, endMillis, version, status, group, superseded}. */
  history = new Map();

  /** By window end. Windows without late records are absent. */
  lateRecordCounts = new Map();

  /** The end of the last window in the history while an older window is pinned, else null. */
  #historyEndMillis = null;
  #lateRecordsRequestId = null;
  #queryPath;
  #client;
  #notifyChange;
  #lifetime = new AbortController();
  #stream = new AbortController();

  constructor(client, jobName, query, notifyChange) {
    this.query = query;
    this.#client = client;
    this.#queryPath = `v1/jobs/${encodeURIComponent(jobName)}/queries/${encodeURIComponent(query.name)}`;
    this.#notifyChange = notifyChange;
    this.#followStream();
  }

  close() {
    this.#lifetime.abort();
  }

  selectGroup(key) {
    if (getGroupId(key) === getGroupId(this.selectedKey)) return;
    this.selectedKey = key;
    this.#reloadHistory();
  }

  /** Displays the window that starts at `startMillis`, or with null the newest one. */
  pinWindow(startMillis, endMillis) {
    const pinned = startMillis === null ? null : { startMillis, endMillis };
    if (JSON.stringify(pinned) !== JSON.stringify(this.pinned)) {
      this.pinned = pinned;
      this.#runLoad(() => this.#loadDisplayed());
    }
    this.#moveHistoryToPinned();
  }

  /** Returns the first result that ends at or after `endMillis`, or undefined. */
  async findResult(endMillis) {
    const page = await this.#fetchResults(`?${this.#createKeyFilter()}&end_from=${Math.max(0, endMillis)}&limit=1`);
    return page.results[0];
  }

  /** Returns a result about half a chart before or after the displayed one, across any gap. */
  async findDistantResult(direction) {
    const endMillis = getEndMillis(this.displayed);
    let distanceMillis = (HISTORY_WINDOW_COUNT / 2) * this.query.window_slide_millis;
    if (direction > 0) return this.findResult(endMillis + distanceMillis);
    for (; ; distanceMillis *= 4) {
      const result = await this.findResult(endMillis - distanceMillis);
      if (getEndMillis(result) < endMillis || !(distanceMillis <= endMillis)) return result;
    }
  }

  /** Returns the CSV of the displayed window, or of the selected group in the chart's windows. */
  async fetchCsv(hasHistory) {
    const ends = hasHistory ? [...this.history.keys()] : [getEndMillis(this.displayed)];
    const filter = hasHistory ? this.#createKeyFilter() : new URLSearchParams();
    const unfilteredKey = Object.entries((hasHistory && this.selectedKey) || {}).filter(([name]) => !filter.get(`key.${name}`));
    const path = `${this.#queryPath}/results?${filter}&format=csv&end_from=${Math.min(...ends)}&end_to=${Math.max(...ends) + 1}`;
    const csv = await this.#client.fetchJson(path, { parse: String });
    return unfilteredKey.length === 0 ? csv : selectGroupRecords(csv, Object.fromEntries(unfilteredKey));
  }

  #reloadHistory() {
    this.history = new Map();
    if (this.displayed) this.#addToHistory(this.displayed);
    this.#runLoad(() => this.#loadHistory());
  }

  /** The chart stays where it is while it has the pinned window, so that a click does not move it. */
  #moveHistoryToPinned() {
    const endMillis = getEndMillis(this.displayed);
    const lastEndMillis = this.#historyEndMillis ?? Math.max(endMillis, ...this.history.keys());
    const hasPinned = endMillis >= this.#getFirstEnd(lastEndMillis) && endMillis <= lastEndMillis;
    if (this.pinned === null ? this.#historyEndMillis === null : hasPinned || !this.#isPinned(this.displayed)) return;
    this.#historyEndMillis = this.pinned && endMillis + (HISTORY_WINDOW_COUNT / 2) * this.query.window_slide_millis;
    this.#reloadHistory();
  }

  #isPinned(result) {
    const { startMillis, endMillis } = this.pinned ?? {};
    return Date.parse(result?.window_start) === startMillis && (endMillis === null || getEndMillis(result) === endMillis);
  }

  /** Loads the counts of the visible windows again if those windows or `jobLateRecordCount` have changed. */
  async updateLateRecords(jobLateRecordCount) {
    if ((jobLateRecordCount === 0 && this.lateRecordCounts.size === 0) || this.displayed === null) return;
    const firstEndMillis = Math.min(getEndMillis(this.displayed), ...this.history.keys());
    const requestId = `${jobLateRecordCount}/${getEndMillis(this.displayed)}/${firstEndMillis}`;
    if (requestId === this.#lateRecordsRequestId) return;
    this.#lateRecordsRequestId = requestId;
    try {
      const path = `${this.#queryPath}/late-records?end_from=${firstEndMillis}&limit=${HISTORY_WINDOW_COUNT}`;
      const page = await this.#client.fetchJson(path, { signal: this.#lifetime.signal });
      if (requestId !== this.#lateRecordsRequestId) return;
      this.lateRecordCounts = new Map(page.windows.map((entry) => [getEndMillis(entry), entry.late_record_count]));
      this.#notifyChange();
    } catch {
      // The next render repeats the request.
      this.#lateRecordsRequestId = null;
    }
  }

  /** Loads after the stream has opened, so that no version falls between the two. */
  async #followStream() {
    const handleOpen = (response) => {
      this.#checkQueryId(response);
      this.#runLoad(async () => {
        await this.#loadDisplayed();
        this.connected = true;
        await this.#loadHistory();
      });
    };
    while (!this.#lifetime.signal.aborted) {
      this.#stream = new AbortController();
      const signal = AbortSignal.any([this.#lifetime.signal, this.#stream.signal]);
      const earlierResult = this.displayed;
      const earlierEntries = new Map(this.history);
      const handleData = (data) => {
        const result = parseResultJson(data);
        if (!(this.newest?.endMillis > getEndMillis(result))) this.newest = { endMillis: getEndMillis(result), status: result.status };
        this.#addResult(result, earlierResult, earlierEntries);
      };
      await this.#client.readEvents(`${this.#queryPath}/results/stream`, signal, handleOpen, handleData).catch(console.debug);
      this.connected = false;
      this.newest = null;
      await sleep(RECONNECT_DELAY_MILLIS);
    }
  }

  /** A failed load restarts the stream, whose opening repeats every load. */
  #runLoad(load) {
    const stream = this.#stream;
    this.#notifyChange();
    load().then(this.#notifyChange, () => stream.abort());
  }

  #fetchResults(suffix) {
    return this.#client.fetchJson(`${this.#queryPath}/results${suffix}`, {
      parse: parseResultJson,
      signal: this.#lifetime.signal,
      handleOpen: (response) => this.#checkQueryId(response),
    });
  }

  /** Ends the feed if another query has taken the name. The next status opens one with its columns. */
  #checkQueryId(response) {
    if ((response.headers.get("Query-Id") ?? this.query.id) === this.query.id) return;
    this.close();
    throw new Error(`query=${this.query.name} was replaced`);
  }

  async #loadDisplayed() {
    const { pinned } = this;
    const earlierResult = this.displayed;
    const dropEarlierResult = () => {
      if (this.displayed === earlierResult && pinned === this.pinned) this.displayed = null;
    };
    if (pinned !== null) {
      const endFilter = pinned.endMillis === null ? "" : `&end_from=${pinned.endMillis}&end_to=${pinned.endMillis + 1}`;
      const page = await this.#fetchResults(`?from=${pinned.startMillis}&to=${pinned.startMillis + 1}&limit=1${endFilter}`);
      if (page.results.length === 0 && pinned === this.pinned) this.displayed = null;
      dropEarlierResult();
      page.results.forEach((result) => this.#addResult(result));
      return;
    }
    try {
      const latest = await this.#fetchResults("/latest");
      dropEarlierResult();
      this.#addResult(latest);
    } catch (error) {
      if (error.status !== 404) throw error;
      dropEarlierResult();
    }
  }

  #createKeyFilter() {
    const parameters = new URLSearchParams(Object.entries(this.selectedKey ?? {}).map(([name, value]) => [`key.${name}`, value ?? ""]));
    // A partial filter suffices, because #addToHistory selects the group.
    for (const [name] of [...parameters].sort((first, second) => second[1].length - first[1].length)) {
      if (parameters.toString().length > MAX_KEY_FILTER_LENGTH) parameters.delete(name);
    }
    return parameters;
  }

  async #loadHistory() {
    const { history } = this;
    if (this.selectedKey === null) return;
    const earlierEntries = new Map(history);
    const dropEarlierEntries = (afterEndMillis) => {
      for (const [endMillis, entry] of earlierEntries) {
        if (endMillis > afterEndMillis && history.get(endMillis) === entry) history.delete(endMillis);
      }
    };
    const parameters = this.#createKeyFilter();
    const latest = await this.#fetchResults(`/latest?${parameters}`).catch((error) => {
      // A key from the URL may have the wrong type (400), or precede the first result (404).
      if (error.status !== 400 && error.status !== 404) throw error;
      if (error.status === 404) dropEarlierEntries(-Infinity);
    });
    if (!latest) return;
    dropEarlierEntries(getEndMillis(latest));
    const lastEndMillis = Math.min(this.#historyEndMillis ?? Infinity, getEndMillis(latest));
    parameters.set("end_from", Math.max(0, this.#getFirstEnd(lastEndMillis)));
    if (this.#historyEndMillis !== null) parameters.set("end_to", this.#historyEndMillis + 1);
    for (let suffix = `?${parameters}`; suffix !== null; ) {
      const page = await this.#fetchResults(suffix);
      if (history !== this.history) return;
      page.results.forEach((result) => this.#addToHistory(result, earlierEntries));
      suffix = page.next && `?cursor=${page.next}`;
    }
    dropEarlierEntries(-Infinity);
  }

  #getFirstEnd(lastEndMillis) {
    return lastEndMillis - (HISTORY_WINDOW_COUNT - 1) * this.query.window_slide_millis;
  }

  #addResult(result, earlierResult, earlierEntries) {
    const displayedEndMillis = this.displayed ? getEndMillis(this.displayed) : -Infinity;
    const replacesDisplayed =
      getEndMillis(result) === displayedEndMillis
        ? this.displayed === earlierResult || Number(result.version) > Number(this.displayed.version)
        : this.pinned === null ? getEndMillis(result) > displayedEndMillis : this.#isPinned(result) && !this.#isPinned(this.displayed);
    if (replacesDisplayed) this.displayed = result;
    this.#addToHistory(result, earlierEntries);
    this.#notifyChange();
  }

  #addToHistory(result, earlierEntries = new Map()) {
    const endMillis = getEndMillis(result);
    if (this.selectedKey === null || endMillis > (this.#historyEndMillis ?? Infinity)) return;
    const previous = this.history.get(endMillis);
    if (previous && previous !== earlierEntries.get(endMillis) && previous.version >= Number(result.version)) return;
    const groupId = getGroupId(this.selectedKey);
    const group = result.groups.find((candidate) => getGroupId(candidate.key) === groupId);
    this.history.set(endMillis, {
      startMillis: Date.parse(result.window_start),
      endMillis,
      version: Number(result.version),
      status: getGroupStatus(result, group),
      group,
      superseded: previous?.version === Number(result.version) ? previous.superseded : previous?.status === "approximate" ? previous.group : undefined,
    });
    const firstEndMillis = this.#getFirstEnd(Math.max(...this.history.keys()));
    for (const oldEndMillis of this.history.keys()) {
      if (oldEndMillis < firstEndMillis) this.history.delete(oldEndMillis);
    }
  }
}
