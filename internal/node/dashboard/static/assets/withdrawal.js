// The withdrawals in a receipt, and what each transfers.

import { abbreviateHash } from "./abbreviations.js";
import { createLink } from "./components.js";
import { formatAmount, formatInteger } from "./format.js";

/**
 * What the user receives. A withdrawal through the messenger has another target, and no value if it is a token's.
 * @typedef {Api.Payment & {token?: Api.Hex, isMessage?: boolean}} Transfer
 */

const messagePasser = "0x4200000000000000000000000000000000000016";
const messenger = "0x4200000000000000000000000000000000000007";
const standardBridge = "0x4200000000000000000000000000000000000010";
const messagePassedTopic = "0x02a52367d10742d8032712c1bb8e0144ff1ec5ffda1ed7d70bb05a2744955054";
const selectors = { relayMessage: "d764ad0b", finalizeBridgeERC20: "0166a07a", finalizeBridgeETH: "1635f5fd" };

/** @param {Api.Log[]} logs */
export function listWithdrawals(logs) {
  const events = logs.filter(({ address, topics }) => address === messagePasser && topics[0] === messagePassedTopic);
  return events.map(({ topics, data }) => {
    const words = data.slice("0x".length);
    const payment = { value: readWord(words, 0), target: toAddress(topics[3]) };
    const callData = readBytes(words, 2);
    const relayed = toAddress(topics[2]) === messenger ? decodeMessage(callData) : undefined;
    return { ...payment, hash: readWord(words, 3), transfer: relayed ?? { ...payment, isMessage: callData !== "" } };
  });
}

/** @param {Transfer} transfer */
export function describeTransfer({ value, target, token, isMessage }) {
  const recipient = createLink(`address/${target}`, abbreviateHash(target));
  if (token) return [` of ${formatInteger(value)} base units of L1 token ${token} to `, recipient];
  if (isMessage && BigInt(value) === 0n) return [" of a message to ", recipient];
  return [` of ${formatAmount(value)} to `, recipient];
}

/** @param {string} callData the messenger's, in hexadecimal digits @returns {Transfer | undefined} */
function decodeMessage(callData) {
  const relay = splitCall(callData);
  if (relay.selector !== selectors.relayMessage) return undefined;
  const message = readBytes(relay.words, 5);
  const payment = { target: toAddress(readWord(relay.words, 2)), value: readWord(relay.words, 3) };
  const bridged = toAddress(readWord(relay.words, 1)) === standardBridge ? decodeBridgeTransfer(message) : undefined;
  return bridged ?? { ...payment, isMessage: message !== "" };
}

/** @param {string} message the standard bridge's, in hexadecimal digits @returns {Transfer | undefined} */
function decodeBridgeTransfer(message) {
  const { selector, words } = splitCall(message);
  const readAddress = (/** @type {number} */ index) => toAddress(readWord(words, index));
  if (selector === selectors.finalizeBridgeERC20) {
    return { token: readAddress(0), target: readAddress(3), value: readWord(words, 4) };
  }
  return selector === selectors.finalizeBridgeETH ? { target: readAddress(1), value: readWord(words, 2) } : undefined;
}

/** @param {string} callData */
function splitCall(callData) {
  return { selector: callData.slice(0, 8), words: callData.slice(8) };
}

/** @param {string} words ABI-encoded values in hexadecimal digits @param {number} index */
function readWord(words, index) {
  return `0x${words.slice(index * 64, (index + 1) * 64)}`;
}

/** @param {string} words @param {number} index that of the word with the offset */
function readBytes(words, index) {
  const tail = words.slice(Number(readWord(words, index)) * 2);
  return tail.slice(64, 64 + Number(readWord(tail, 0)) * 2);
}

/** @param {Api.Hex} word */
function toAddress(word) {
  return `0x${word.slice(-40)}`;
}
