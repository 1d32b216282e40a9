// The URL's fragment is the only copy of the selection, so reloads, links and history preserve it.

const KEY_PREFIX = "key.";
/** Marks a NULL key value, which must differ from the empty string. */
const NULL_PREFIX = "null.";

const parseFragment = () => new URLSearchParams(location.hash.slice(1));
const isKeyParameter = (name) => name.startsWith(KEY_PREFIX) || name.startsWith(NULL_PREFIX);

export const getSelection = (name) => parseFragment().get(name);
export const formatLink = (selection) => `#${new URLSearchParams(selection)}`;
export const hasSelectedKey = () => [...parseFragment().keys()].some(isKeyParameter);

/** A null value removes its parameter. `replace` overwrites the current history entry. */
export function updateSelection(changes, { replace = false } = {}) {
  const entries = Object.entries({ ...Object.fromEntries(parseFragment()), ...changes });
  location[replace ? "replace" : "assign"](formatLink(entries.filter(([, value]) => value !== null)));
}

/** Returns null unless the fragment has a value for every key column of `query`. */
export function getSelectedKey(query) {
  const fragment = parseFragment();
  const names = query.key_columns.map((column) => column.name);
  return names.every((name) => fragment.has(KEY_PREFIX + name) || fragment.has(NULL_PREFIX + name))
    ? Object.fromEntries(names.map((name) => [name, fragment.get(KEY_PREFIX + name)]))
    : null;
}

export function selectKey(key, options, otherChanges = {}) {
  const entries = Object.entries(key).flatMap(([name, value]) => [[KEY_PREFIX + name, value], [NULL_PREFIX + name, value === null ? "" : null]]);
  updateSelection({ ...Object.fromEntries(entries), ...otherChanges }, options);
}

/** Cumulative windows share their start, so their selection also has the end. */
export function formatWindowSelection(query, startMillis, endMillis) {
  return { window: startMillis, ...(query.window_kind === "cumulative" && { end: endMillis }) };
}

/** Returns null if the parameter is absent, or is not a non-negative integer. */
export const getSelectedInteger = (name) => (/^\d{1,15}$/.test(getSelection(name)) ? Number(getSelection(name)) : null);
