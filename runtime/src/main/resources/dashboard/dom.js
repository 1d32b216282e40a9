// Elements are built from text nodes and attributes only, so no value is ever parsed as HTML.

const renderedModels = new WeakMap();
const STATUS_SYMBOLS = { exact: "✓ ", approximate: "≈ ", unavailable: "✕ " };
const KEY_STEPS = { ArrowUp: -1, ArrowLeft: -1, ArrowDown: 1, ArrowRight: 1, PageUp: -10, PageDown: 10, Home: -Infinity, End: Infinity };

export const getElement = (id) => document.getElementById(id);

function fillElement(element, { style = {}, onClick, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  if (onClick) element.addEventListener("click", onClick);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes = {}, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(shape, attributes, children);
}

export function createLabel(status, text = (STATUS_SYMBOLS[status] ?? "") + status) {
  return createElement("span", { class: `label ${status}` }, text);
}

export const createPlaceholder = (text) => createElement("p", { class: "placeholder" }, text);

/** `rows` has a list of cells for each row. */
export function createTable(headings, rows) {
  return createElement(
    "table",
    {},
    createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading))),
    rows.map((cells) => createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell)))),
  );
}

/** Rebuilds the element's children only if `model` has changed, and preserves the keyboard focus. */
export function renderChildren(id, model, buildChildren) {
  const element = getElement(id);
  const serializedModel = JSON.stringify(model);
  if (renderedModels.get(element) !== serializedModel) {
    const listControls = () => [...element.querySelectorAll("a, button")];
    const focusIndex = listControls().indexOf(document.activeElement);
    element.replaceChildren(...[buildChildren(model)].flat());
    renderedModels.set(element, serializedModel);
    listControls()[focusIndex]?.focus({ preventScroll: true });
  }
}

/** Moves a selection with the arrow keys, Home and End. `getState` returns the items and the selected index, or -1. */
export function addKeyNavigation(id, getState, selectItem) {
  getElement(id).addEventListener("keydown", (event) => {
    const step = KEY_STEPS[event.key];
    if (!step || event.altKey || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    const [items, index] = getState();
    if (items.length > 0) selectItem(items[Math.max(0, Math.min(items.length - 1, index + step))]);
  });
}

export function renderOptions(id, names, selectedName) {
  renderChildren(id, [names, selectedName], () =>
    [...(names.includes(selectedName) ? [] : [createElement("option", { disabled: "", selected: "" }, "Select…")]),
      ...names.map((name) => new Option(name, name, false, name === selectedName))]);
}
