// Stores designs in the browser: each tab's undo history in its session storage, and one history of
// all tabs in the local storage, with which a new tab starts. The newest design is last.

import { sharedStore, tabStore } from "../common/storage.js";

const STORAGE_KEY = "neroli-design";
export const MAX_HISTORY_LENGTH = 200;
// For the designs before the newest one.
const MAX_STORED_CHARACTERS = 1_500_000;

// A stored `text` is either a string or the index of the design that has the same one.
function readHistory(store) {
  const designs = store.readList(STORAGE_KEY);
  return designs.map((design) =>
    typeof design.text === "number" ? { ...design, text: designs[design.text].text } : design,
  );
}

// Returns the newest design, and those others that fit the limits. A design with `isTabHead`, the
// last one of some tab, takes precedence over newer ones.
function limitHistory(designs) {
  const candidates = designs.slice(0, -1).reverse();
  candidates.sort((left, right) => Boolean(right.isTabHead) - Boolean(left.isTabHead));
  const keptDesigns = new Set([designs.at(-1)]);
  const keptTexts = new Set([designs.at(-1).text]);
  let freeCharacters = MAX_STORED_CHARACTERS;
  for (const design of candidates) {
    const text = keptTexts.has(design.text) ? "" : design.text;
    if (keptDesigns.size === MAX_HISTORY_LENGTH || text.length > freeCharacters) continue;
    freeCharacters -= JSON.stringify({ ...design, text }).length;
    keptDesigns.add(design);
    keptTexts.add(design.text);
  }
  return designs.filter((design) => keptDesigns.has(design));
}

// Returns whether the browser has stored `designs`.
function writeHistory(store, designs) {
  const keptDesigns = limitHistory(designs);
  const encodedDesigns = keptDesigns.map((design, index) => {
    const firstIndex = keptDesigns.findIndex(({ text }) => text === design.text);
    return firstIndex < index ? { ...design, text: firstIndex } : design;
  });
  return store.writeList(STORAGE_KEY, encodedDesigns);
}

// Compares the keys of `design`; `other` can have more.
export const isSameDesign = (design, other) =>
  Object.entries(design).every(([key, value]) =>
    typeof value === "object"
      ? JSON.stringify(value) === JSON.stringify(other[key])
      : value === other[key],
  );

export const loadHistory = () =>
  readHistory(tabStore.readItem(STORAGE_KEY) === null ? sharedStore : tabStore);

export const storeTabHistory = (designs) => writeHistory(tabStore, designs);

// Records that this tab went from `previousDesign` to `design`, and keeps other tabs' designs.
export function storeSharedChange(previousDesign, design, { keepsPrevious }) {
  const otherDesigns = readHistory(sharedStore).filter(
    (stored) => !isSameDesign(previousDesign, stored) && !isSameDesign(design, stored),
  );
  return writeHistory(sharedStore, [
    ...otherDesigns,
    ...(keepsPrevious ? [previousDesign] : []),
    { ...design, isTabHead: true },
  ]);
}
