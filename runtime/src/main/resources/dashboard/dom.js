// Elements are built from text nodes and attributes only, so no value is ever parsed as HTML.

const renderedModels = new WeakMap();
const STATUS_SYMBOLS = { exact: "✓ ", approximate: "≈ ", unavailable: "✕ " };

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

/** Rebuilds the element's children only if `model` has changed, which preserves focus and hover. */
export function renderChildren(id, model, buildChildren) {
  const element = getElement(id);
  const serializedModel = JSON.stringify(model);
  if (renderedModels.get(element) !== serializedModel) {
    renderedModels.set(element, serializedModel);
    element.replaceChildren(...[buildChildren(model)].flat());
  }
}

export function renderOptions(id, names, selectedName) {
  renderChildren(id, [names, selectedName], () =>
    names.map((name) => new Option(name, name, false, name === selectedName)));
}
