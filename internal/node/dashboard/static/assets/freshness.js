// When data is no longer presented as current.

const minMaxAgeMs = 3000;
/** The longest view needs this many requests in sequence for two consecutive loads. */
const roundTripsPerMaxAge = 14;
const maxRoundTripMs = 1000;
const roundTripSampleCount = 3;
/** A longer gap between two calls of recordVisibility means that the tab was hidden, or that the device slept. */
const suspensionMs = 2000;

/** @type {number[]} */
let roundTripsMs = [];
// These are wall-clock times, because performance.now() stops while a device sleeps.
let visibleAtMs = Date.now();
let resumedAtMs = 0;

/** @param {number} durationMs that of a request which the replica answers from its memory */
export function recordRoundTrip(durationMs) {
  roundTripsMs = [durationMs, ...roundTripsMs].slice(0, roundTripSampleCount);
}

/** Must be called several times a second while the page is visible. */
export function recordVisibility() {
  if (isSuspended()) resumedAtMs = Date.now();
  visibleAtMs = Date.now();
}

function isSuspended() {
  return Date.now() - visibleAtMs > suspensionMs;
}

/**
 * Classifies data from a wall-clock time. It is "updating" if it is old only because the page was suspended.
 * @param {number} timeMs
 * @returns {"current" | "updating" | "overdue"}
 */
export function classifyAge(timeMs) {
  // The minimum ignores a single stall, so that only a slow link extends the limit.
  const roundTripMs = roundTripsMs.length > 0 ? Math.min(maxRoundTripMs, ...roundTripsMs) : 0;
  const oldestMs = Date.now() - minMaxAgeMs - roundTripsPerMaxAge * roundTripMs;
  if (timeMs >= oldestMs) return "current";
  return resumedAtMs >= oldestMs || isSuspended() ? "updating" : "overdue";
}
