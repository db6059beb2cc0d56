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

// Keeps the old children if the new ones are equal, so that polling preserves focus and selection.
export function updateChildren(parent, children) {
  const isUnchanged =
    parent.children.length === children.length &&
    children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (!isUnchanged) parent.replaceChildren(...children);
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

export const formatCount = (count) => count.toLocaleString("en-US");

export const formatQuantity = (count, noun) =>
  `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
