// Text for numbers and times. A count is a Number or a BigInt.

export const formatCount = new Intl.NumberFormat("en-US").format;

const MIN_SCIENTIFIC_COUNT = 1e15; // Beyond the trillions.

const createRounder = (notation) =>
  new Intl.NumberFormat("en-US", { notation, compactDisplay: "long", maximumSignificantDigits: 2 })
    .format;
const [formatCompact, formatScientific] = ["compact", "scientific"].map(createRounder);

export function formatEstimate(count) {
  if (count < MIN_SCIENTIFIC_COUNT) return formatCompact(count);
  const [mantissa, exponent] = formatScientific(count).split("E");
  return `${mantissa}×10${exponent.replace(/\d/g, (digit) => "⁰¹²³⁴⁵⁶⁷⁸⁹"[digit])}`;
}

// Rounds a count that is too wide for a column.
export const formatShortCount = (count) =>
  count < MIN_SCIENTIFIC_COUNT ? formatCount(count) : `about ${formatEstimate(count)}`;

export const formatQuantity = (count, noun) =>
  `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatByteCount(byteCount) {
  const units = ["MiB", "GiB", "TiB", "PiB", "EiB"];
  if (byteCount >= 1024 ** (units.length + 2)) return `${formatEstimate(byteCount)} bytes`;
  const index = Math.max(
    0,
    units.findLastIndex((_, power) => byteCount >= 1024 ** (power + 2)),
  );
  return `${(Number(byteCount) / 1024 ** (index + 2)).toFixed(1)} ${units[index]}`;
}

export const formatTime = (timestamp) => new Date(timestamp).toLocaleString();

export function formatDuration(totalSeconds) {
  const seconds = Math.round(totalSeconds);
  const minutes = Math.floor(seconds / 60);
  if (minutes === 0) return `${seconds} s`;
  if (minutes < 60) return `${minutes} min ${seconds % 60} s`;
  const days = totalSeconds / 86_400;
  if (days < 4) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return days < 730 ? `${Math.round(days)} days` : `${formatEstimate(days / 365.25)} years`;
}
