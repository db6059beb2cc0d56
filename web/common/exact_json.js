// JSON whose integers can exceed 2^53.

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const DIGITS_KEY = "$digits";
// Cannot match within a string, whose quotes are escaped.
const TAGGED_INTEGER = /\{"\$digits":"(\d+)"\}/g;

const isUnsafeInteger = (token) => /^\d+$/.test(token) && !Number.isSafeInteger(Number(token));

// Like JSON.stringify, but writes a BigInt as its digits.
export const formatExactJson = (value) =>
  JSON.stringify(value, (_, item) =>
    typeof item === "bigint" ? { [DIGITS_KEY]: String(item) } : item,
  ).replace(TAGGED_INTEGER, "$1");

// Like JSON.parse, but returns a BigInt for each integer that a Number might round.
export function parseExactJson(text) {
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  const taggedText = text.replace(STRING_OR_NUMBER, (token) =>
    isUnsafeInteger(token) ? JSON.stringify({ [DIGITS_KEY]: token }) : token,
  );
  return JSON.parse(taggedText, (_, value) =>
    value?.[DIGITS_KEY] ? BigInt(value[DIGITS_KEY]) : value,
  );
}
