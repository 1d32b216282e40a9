import { parseResultJson, sleep } from "./gateway-client.js";

export const HISTORY_WINDOW_COUNT = 36;
const RECONNECT_DELAY_MILLIS = 500;

/** A gateway accepts request lines of 4 kB, and a cursor repeats the filter in Base64. */
const MAX_KEY_FILTER_LENGTH = 2000;

/** Compares values as text, which is how a URL holds them. */
export const getGroupId = (key) => key && JSON.stringify(Object.values(key).map((value) => value?.toString()));

/** `group` is undefined if the result does not list it. */
export const getGroupStatus = (result, group) => group?.status ?? (result.status === "unavailable" ? "unavailable" : "neutral");

/**
 * One query's results: every group of the displayed window, and the history of one group. Versions
 * arrive by stream and by request in any order, and the larger version of a window wins. A response
 * or an event also replaces what was shown before its request, because a restore discards versions.
 */
export class ResultFeed {
  /** The newest window's result, or the pinned window's. */
  displayed = null;
  selectedKey = null;
  pinnedStartMillis = null;
  connected = false;

  /** By window start: {startMillis, endMillis, version, status, group, superseded}. */
  history = new Map();

  /** By window start. Windows without late records are absent. */
  lateRecordCounts = new Map();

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
    this.history = new Map();
    if (this.displayed) this.#addToHistory(this.displayed);
    this.#runLoad(() => this.#loadHistory());
  }

  /** Displays the window that starts at `startMillis`, or with null the newest one. */
  pinWindow(startMillis) {
    if (startMillis === this.pinnedStartMillis) return;
    this.pinnedStartMillis = startMillis;
    this.#runLoad(() => this.#loadDisplayed());
  }

  /** Loads the counts of the visible windows again if those windows or `jobLateRecordCount` have changed. */
  async updateLateRecords(jobLateRecordCount) {
    if ((jobLateRecordCount === 0 && this.lateRecordCounts.size === 0) || this.displayed === null) return;
    const displayedStartMillis = Date.parse(this.displayed.window_start);
    const historyStartMillis = Math.min(...this.history.keys());
    const requestId = `${jobLateRecordCount}/${displayedStartMillis}/${historyStartMillis}`;
    if (requestId === this.#lateRecordsRequestId) return;
    this.#lateRecordsRequestId = requestId;
    try {
      // A pinned window may be older than the history.
      const pages = await Promise.all([displayedStartMillis, historyStartMillis].filter(Number.isFinite).map((fromMillis) =>
        this.#client.fetchJson(`${this.#queryPath}/late-records?from=${fromMillis}&limit=${HISTORY_WINDOW_COUNT}`, { signal: this.#lifetime.signal })));
      if (requestId !== this.#lateRecordsRequestId) return;
      this.lateRecordCounts = new Map(pages.flatMap((page) => page.windows).map((entry) => [Date.parse(entry.window_start), entry.late_record_count]));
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
      const handleData = (data) => this.#addResult(parseResultJson(data), earlierResult, earlierEntries);
      await this.#client.readEvents(`${this.#queryPath}/results/stream`, signal, handleOpen, handleData).catch(console.debug);
      this.connected = false;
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
    const startMillis = this.pinnedStartMillis;
    const earlierResult = this.displayed;
    const dropEarlierResult = () => {
      if (this.displayed === earlierResult && startMillis === this.pinnedStartMillis) this.displayed = null;
    };
    if (startMillis !== null) {
      const page = await this.#fetchResults(`?from=${startMillis}&to=${startMillis + 1}`);
      if (page.results.length === 0 && startMillis === this.pinnedStartMillis) this.displayed = null;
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

  async #loadHistory() {
    const key = this.selectedKey;
    if (key === null) return;
    const earlierEntries = new Map(this.history);
    const dropEarlierEntries = (afterStartMillis) => {
      for (const [startMillis, entry] of earlierEntries) {
        if (startMillis > afterStartMillis && this.history.get(startMillis) === entry) this.history.delete(startMillis);
      }
    };
    const parameters = new URLSearchParams(Object.entries(key).map(([name, value]) => [`key.${name}`, value ?? ""]));
    // A partial filter suffices, because #addToHistory selects the group.
    for (const [name] of [...parameters].sort((first, second) => second[1].length - first[1].length)) {
      if (parameters.toString().length > MAX_KEY_FILTER_LENGTH) parameters.delete(name);
    }
    const latest = await this.#fetchResults(`/latest?${parameters}`).catch((error) => {
      // A key from the URL may have the wrong type (400), or precede the first result (404).
      if (error.status !== 400 && error.status !== 404) throw error;
      if (error.status === 404) dropEarlierEntries(-Infinity);
    });
    if (!latest) return;
    dropEarlierEntries(Date.parse(latest.window_start));
    parameters.set("from", this.#getHistoryStart(Date.parse(latest.window_start)));
    for (let suffix = `?${parameters}`; suffix !== null; ) {
      const page = await this.#fetchResults(suffix);
      if (key !== this.selectedKey) return;
      page.results.forEach((result) => this.#addToHistory(result, earlierEntries));
      suffix = page.next && `?cursor=${page.next}`;
    }
    dropEarlierEntries(-Infinity);
  }

  #getHistoryStart(newestStartMillis) {
    return newestStartMillis - (HISTORY_WINDOW_COUNT - 1) * this.query.window_slide_millis;
  }

  #addResult(result, earlierResult, earlierEntries) {
    const startMillis = Date.parse(result.window_start);
    const displayedStartMillis = this.displayed ? Date.parse(this.displayed.window_start) : -Infinity;
    const replacesDisplayed =
      startMillis === displayedStartMillis
        ? this.displayed === earlierResult || Number(result.version) > Number(this.displayed.version)
        : startMillis === this.pinnedStartMillis || (this.pinnedStartMillis === null && startMillis > displayedStartMillis);
    if (replacesDisplayed) this.displayed = result;
    this.#addToHistory(result, earlierEntries);
    this.#notifyChange();
  }

  #addToHistory(result, earlierEntries = new Map()) {
    if (this.selectedKey === null) return;
    const startMillis = Date.parse(result.window_start);
    const previous = this.history.get(startMillis);
    if (previous && previous !== earlierEntries.get(startMillis) && previous.version >= Number(result.version)) return;
    const groupId = getGroupId(this.selectedKey);
    const group = result.groups.find((candidate) => getGroupId(candidate.key) === groupId);
    this.history.set(startMillis, {
      startMillis,
      endMillis: Date.parse(result.window_end),
      version: Number(result.version),
      status: getGroupStatus(result, group),
      group,
      superseded: previous?.version === Number(result.version) ? previous.superseded : previous?.status === "approximate" ? previous.group : undefined,
    });
    const firstStartMillis = this.#getHistoryStart(Math.max(...this.history.keys()));
    for (const oldStartMillis of this.history.keys()) {
      if (oldStartMillis < firstStartMillis) this.history.delete(oldStartMillis);
    }
  }
}
