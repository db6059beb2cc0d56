// The job options of a design, as keys of a batch entry.

import { DEFAULT_JOB_OPTIONS } from "./design.js";

const MAX_POSITION_LIMIT = 2n ** 63n - 1n;
const MAX_TIME_LIMIT_SECONDS = 1e9;

// Returns NaN unless all of `text` is an unsigned decimal number.
const parseNumber = (text) => (/^[\d.]+(e[+-]?\d+)?$/i.test(text) ? Number(text) : NaN);

// The API reads a limit of 0 as no limit, so both parsers refuse it.
function parsePositionLimit(text) {
  // A Number could round an integer of 16 digits.
  const count = /^\d+$/.test(text) ? text : parseNumber(text);
  const limit = Number.isInteger(Number(count)) ? BigInt(count) : 0n;
  if (limit >= 1n && limit <= MAX_POSITION_LIMIT) return limit;
  throw new Error(
    `Position limit must be an integer from 1 to ${MAX_POSITION_LIMIT}, or empty for no limit.`,
  );
}

function parseTimeLimit(text) {
  const seconds = parseNumber(text);
  if (seconds > 0 && seconds <= MAX_TIME_LIMIT_SECONDS) return seconds;
  throw new Error(
    `Time limit must be a number above 0 and at most ${MAX_TIME_LIMIT_SECONDS}, or empty for no limit.`,
  );
}

const PARSERS = { max_positions: parsePositionLimit, max_seconds: parseTimeLimit };

// Returns the options that `design` sets. Throws if one is invalid.
export function readJobOptions(design) {
  const options = {};
  for (const [name, defaultValue] of Object.entries(DEFAULT_JOB_OPTIONS)) {
    const value = typeof defaultValue === "string" ? design[name].trim() : design[name];
    if (value !== defaultValue) options[name] = PARSERS[name]?.(value) ?? value;
  }
  return options;
}

// Returns the changes of a design that replace all of its job options with `options`.
export const createOptionChanges = (options) =>
  Object.fromEntries(
    Object.entries(DEFAULT_JOB_OPTIONS).map(([name, defaultValue]) => {
      const value = options[name] ?? defaultValue;
      return [name, typeof defaultValue === "string" ? String(value) : value];
    }),
  );
