// The selection in a pack is a range of the text. Unlike an index or a line number, a range can
// follow its puzzle through every edit, and shows when that puzzle is deleted.

const JSON_STRING_OR_PUNCTUATION = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{},]/g;

// Returns the offset after the bracket or comma that precedes each element of a JSON array.
function listElementOffsets(text) {
  const offsets = [];
  let depth = 0;
  for (const { 0: token, index } of text.matchAll(JSON_STRING_OR_PUNCTUATION)) {
    if (token === "[" || token === "{") ++depth;
    if (token === "]" || token === "}") --depth;
    if (depth === 1 && (token === "[" || token === ",")) offsets.push(index + 1);
  }
  return offsets;
}

// Returns the `entries` of `text`, each with the `offset` and `line` of its beginning. The node
// reports line 0 for the elements of a JSON array, and for a text that is one puzzle.
export function locateEntries(entries, text) {
  const lineOffsets = [0, ...Array.from(text.matchAll(/\n/g), ({ index }) => index + 1)];
  const isArray = entries.length > 1 && entries[0].line === 0;
  const elementOffsets = isArray ? listElementOffsets(text) : [];
  return entries.map((entry, index) => {
    if (!isArray) return { ...entry, offset: lineOffsets[entry.line - 1] ?? 0 };
    const offset = elementOffsets[index] + text.slice(elementOffsets[index]).search(/\S/);
    const line = lineOffsets.findLastIndex((lineOffset) => lineOffset <= offset) + 1;
    return { ...entry, offset, line };
  });
}

export const getEntryRange = (entries, index, text) => ({
  start: entries[index].offset,
  end: entries[index + 1]?.offset ?? text.length,
});

// Returns the first entry that begins in the range, or else the one that contains its start.
export function findSelectedEntry(entries, range) {
  const { start, end } = range ?? { start: 0, end: 0 };
  return (
    entries.find(({ offset }) => start <= offset && offset < end) ??
    entries.findLast(({ offset }) => offset <= start) ??
    entries[0]
  );
}

// Returns `range` after the `edit` {start, oldEnd, newEnd} of `oldText`. Once the range has no
// letter or digit left, its puzzle is deleted, and the inserted text is selected instead.
export function trackSelection({ start, end }, oldText, edit) {
  const keptBefore = oldText.slice(start, Math.min(end, edit.start));
  const keptAfter = oldText.slice(Math.max(start, edit.oldEnd), end);
  const [hasPrefix, hasSuffix] = [keptBefore, keptAfter].map((text) => /\w/.test(text));
  if (!hasPrefix && !hasSuffix) return { start: edit.start, end: edit.newEnd };
  const shift = edit.newEnd - edit.oldEnd;
  return {
    start: hasPrefix ? start : Math.max(start, edit.oldEnd) + shift,
    end: hasSuffix ? end + shift : Math.min(end, edit.start),
  };
}
