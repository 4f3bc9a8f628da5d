// Validation of what a user has typed, pasted or put in a link.

import { RpcError } from "./rpc.js";

/** A hex number, or a decimal one that is plain or has one kind of separator between groups of three digits. */
const integerPattern = /^(0x[\da-f]{1,16}|\d+|[1-9]\d{0,2}([,_ '’])\d{3}(\2\d{3})*)$/i;

/** Removes the invisible characters, width variants and quotation marks that copying adds. @param {string} text */
export function normalizeText(text) {
  return text
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .trim()
    .replace(/^["“](.*)["”]$/, "$1");
}

/** @param {string | undefined} text @param {string} expected */
export function createInputError(text, expected) {
  if (!text) return new RpcError("input", `This link lacks ${expected}.`);
  return new RpcError("input", `"${text.length > 80 ? `${text.slice(0, 80)}…` : text}" is not ${expected}.`);
}

/** Returns an integer below 2^64, or undefined. @param {string} text */
export function matchInteger(text) {
  if (text.length > 30 || !integerPattern.test(text)) return undefined;
  const value = BigInt(text.replace(/[,_ '’]/g, ""));
  return value < 2n ** 64n ? value : undefined;
}

/** Returns lower-case hex with the prefix 0x, or undefined. @param {string} text @param {number} digitCount */
export function matchHex(text, digitCount) {
  const digits = text.toLowerCase().replace(/^0x/, "");
  return digits.length === digitCount && /^[\da-f]+$/.test(digits) ? `0x${digits}` : undefined;
}

/** @param {string | undefined} text @param {string} expected such as "an epoch number" */
export function parseInteger(text, expected) {
  return requireMatch(matchInteger(text ?? ""), text, expected);
}

/** @param {string | undefined} text @param {40 | 64} digitCount @param {string} expected such as "a claim ID" */
export function parseHex(text, digitCount, expected) {
  return requireMatch(matchHex(text ?? "", digitCount), text, `${expected}, which is 0x and ${digitCount} hex digits`);
}

/** @template T @param {T | undefined} value @param {string | undefined} text @param {string} expected */
function requireMatch(value, text, expected) {
  if (value === undefined) throw createInputError(text, expected);
  return value;
}
