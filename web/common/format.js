// Text for numbers and times. A count is a Number or a BigInt.

export const formatCount = new Intl.NumberFormat("en-US").format;

export const formatEstimate = new Intl.NumberFormat("en-US", {
  notation: "compact",
  compactDisplay: "long",
  maximumSignificantDigits: 2,
}).format;

export const formatQuantity = (count, noun) =>
  `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatByteCount(byteCount) {
  const units = ["MiB", "GiB", "TiB", "PiB", "EiB"];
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
  return `${formatCount(Math.floor(minutes / 60))} h ${minutes % 60} min`;
}
