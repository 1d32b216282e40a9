// The controls that select a window outside the chart, and that save results as CSV.

import { createElement, getElement } from "./dom.js";
import { getEndMillis } from "./result-feed.js";
import { formatWindowSelection, updateSelection } from "./selection.js";

/** Without a result, as after the newest window, the page follows the newest one. */
function selectResult(feed, result) {
  updateSelection(result ? formatWindowSelection(feed.query, Date.parse(result.window_start), getEndMillis(result)) : { window: null, end: null });
}

async function saveCsv(feed, hasHistory) {
  // With a byte-order mark, spreadsheets read the file as UTF-8.
  const href = URL.createObjectURL(new Blob(["\uFEFF", await feed.fetchCsv(hasHistory)], { type: "text/csv" }));
  createElement("a", { href, download: `${feed.query.name}-${feed.displayed.window_end.replaceAll(":", "")}.csv` }).click();
  URL.revokeObjectURL(href);
}

export function addWindowControls(getFeed) {
  const addAction = (id, eventName, action) =>
    getElement(id).addEventListener(eventName, async ({ target }) => {
      getElement("window-error").textContent = "";
      try {
        await action(getFeed(), target.value);
      } catch (error) {
        getElement("window-error").textContent = getFeed().displayed ? error.message : "No window is displayed";
      }
    });
  addAction("follow-button", "click", (feed) => selectResult(feed, undefined));
  addAction("older-button", "click", async (feed) => selectResult(feed, await feed.findDistantResult(-1)));
  addAction("newer-button", "click", async (feed) => selectResult(feed, await feed.findDistantResult(1)));
  addAction("time-input", "change", async (feed, time) => time && selectResult(feed, await feed.findResult(Date.parse(`${time}Z`) + 1)));
  addAction("window-csv-button", "click", (feed) => saveCsv(feed, false));
  addAction("history-csv-button", "click", (feed) => saveCsv(feed, true));
}
