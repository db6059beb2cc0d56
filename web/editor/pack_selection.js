// The selected puzzle of a pack is the one that contains an offset in the text. Unlike an index or
// a line number, an offset can follow the puzzle through every edit.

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

export const findEntryAt = (entries, offset) =>
  entries.findLast((entry) => entry.offset <= offset) ?? entries[0];
