// Conversion of API values to display text.

const integerFormat = new Intl.NumberFormat("en-US");
const weiPerGwei = 10n ** 9n;
const weiPerEther = 10n ** 18n;

/** @param {Api.Hex | number | bigint} value */
export function formatInteger(value) {
  return integerFormat.format(BigInt(value));
}

/** @param {Api.Hex | number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** Formats wei exactly. @param {Api.Hex} value */
export function formatAmount(value) {
  const wei = BigInt(value);
  if (wei > 0n && wei < weiPerGwei) return `${formatInteger(wei)} wei`;
  const fraction = String(wei % weiPerEther)
    .padStart(18, "0")
    .replace(/0+$/, "");
  return `${formatInteger(wei / weiPerEther)}${fraction && "."}${fraction} ETH`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds < 9950) return `${(milliseconds / 1000).toFixed(1)}s`;
  const seconds = Math.round(milliseconds / 1000);
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  let text = `${seconds}s`;
  if (hours >= 24) text = `${Math.floor(hours / 24)}d ${hours % 24}h`;
  else if (hours > 0) text = `${hours}h ${minutes % 60}m`;
  else if (minutes > 0) text = `${minutes}m ${seconds % 60}s`;
  return text.replace(/ 0.$/, "");
}

/** Like formatDuration, for a measured time that may be below a second. @param {number} milliseconds */
export function formatSpan(milliseconds) {
  return milliseconds < 1000 ? `${Math.round(milliseconds)}ms` : formatDuration(milliseconds);
}

/** Returns the time of day in the browser's time zone. @param {number} unixMs */
export function formatClockTime(unixMs) {
  return new Date(unixMs).toTimeString().slice(0, "00:00:00".length);
}

/** Makes visible the characters with which a worker's name could reverse or hide other text. @param {string} text */
export function replaceControlCharacters(text) {
  return text.replace(/[\p{Cc}\p{Cf}]/gu, "\ufffd");
}
