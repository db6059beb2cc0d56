// The node's estimate of how many positions the previewed puzzle has.

import { requestJson, sleep } from "../common/api.js";
import { getElement } from "../common/dom.js";
import { formatByteCount, formatDuration, formatEstimate } from "../common/format.js";

// An estimate costs the node far more than a check, so it waits for a longer pause in editing.
const FORECAST_DELAY_MS = 500;

let forecastPuzzle;
let controller = new AbortController();

async function fetchForecast(puzzle, signal) {
  await sleep(FORECAST_DELAY_MS);
  const { entries } = await requestJson("v1/check", {
    method: "POST",
    query: { estimate: true },
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(puzzle.native),
    signal,
  });
  const forecast = entries[0].puzzle;
  if (forecast.estimated_positions === null) return "No forecast is possible.";
  return (
    `Forecast: at most about ${formatEstimate(forecast.estimated_positions)} positions, which ` +
    `take roughly ${formatByteCount(forecast.estimated_memory_bytes)} of memory and ` +
    `${formatDuration(Number(forecast.estimated_cpu_seconds))} of one core`
  );
}

// `puzzle` is undefined while there is none. The text appears after `waitForPress()` resolves.
export async function showForecast(puzzle, waitForPress) {
  if (puzzle === forecastPuzzle) return;
  forecastPuzzle = puzzle;
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  getElement("preview-forecast").textContent = "";
  if (!puzzle) return;
  const text = await fetchForecast(puzzle, signal).catch(
    (error) => `No forecast: ${error.message}`,
  );
  await waitForPress();
  if (!signal.aborted) getElement("preview-forecast").textContent = text;
}
