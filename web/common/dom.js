// DOM construction. Strings always become text nodes or attribute values, never markup.

export const getElement = (id) => document.getElementById(id);

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of [children].flat()) element.append(child);
  return element;
}

export function createElement(tag, attributes = {}, children = []) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, children = []) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

// Keeps each old child that equals the new one, so that polling preserves focus and selection.
// A child is a node or a string.
export function updateChildren(parent, children) {
  const oldNodes = [...parent.childNodes];
  for (const node of oldNodes.slice(children.length)) node.remove();
  children.forEach((child, index) => {
    const node = child instanceof Node ? child : new Text(child);
    if (index >= oldNodes.length) parent.append(node);
    else if (!node.isEqualNode(oldNodes[index])) oldNodes[index].replaceWith(node);
  });
}

// Fills a <select> from [value, text] pairs. Selects `selectedValue`, or else the first option.
export function updateOptions(select, pairs, selectedValue) {
  updateChildren(
    select,
    pairs.map(([value, text]) => createElement("option", { value }, text)),
  );
  select.selectedIndex = Math.max(
    0,
    pairs.findIndex(([value]) => value === selectedValue),
  );
}

// Leaves equal text alone, so that polling does not make a live region announce it again.
export function updateText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

// Fills a <dl> from [term, value] pairs, without those whose value is undefined.
export function updateDefinitions(list, pairs) {
  const items = pairs
    .filter(([, value]) => value !== undefined)
    .map(([term, value]) =>
      createElement("div", {}, [createElement("dt", {}, term), createElement("dd", {}, value)]),
    );
  updateChildren(list, items);
}

export const createBadge = (state) => createElement("span", { class: `badge ${state}` }, state);

export const createTableRow = (values) =>
  createElement(
    "tr",
    {},
    values.map((value) => createElement("td", {}, value)),
  );

export function handleClicks(id, listener) {
  getElement(id).addEventListener("click", listener);
}

// Downloads `text` as a file that is named by the words of `name`, followed by `suffix`.
export function downloadText(name, suffix, text) {
  const words = name.slice(0, 60).match(/[\p{L}\p{M}\p{N}]+/gu) ?? ["puzzle"];
  const url = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  createElement("a", { href: url, download: words.join("-") + suffix }).click();
  URL.revokeObjectURL(url);
}

// Needs a recent user gesture. Unlike navigator.clipboard, it also works outside a secure context.
export function copyText(text) {
  const focusedElement = document.activeElement;
  const source = Object.assign(document.createElement("textarea"), { value: text, readOnly: true });
  Object.assign(source.style, { position: "fixed", top: 0, opacity: 0 });
  document.body.append(source);
  source.select();
  const isCopied = document.execCommand("copy");
  source.remove();
  focusedElement.focus({ preventScroll: true });
  if (!isCopied) throw new Error("The browser denied access to the clipboard.");
}
