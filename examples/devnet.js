// Clients and keys of the devnet whose directory is the first command-line argument.

import { createDecipheriv, scryptSync } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { concat, createClient, createPublicClient, defineChain, http, keccak256, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { chainConfig } from "viem/op-stack";
import { Arbiter, callMethod } from "./arbiter.js";

const descriptorPath = join(process.argv[2] ?? "", "devnet.json");
if (!existsSync(descriptorPath)) {
  exitWithError(`${descriptorPath} does not exist: pass the --data-dir of a running "arbiter devnet"`);
}
const descriptor = JSON.parse(readFileSync(descriptorPath, "utf8"));
const { l1, l2 } = descriptor;

export const arbiterUrl = descriptor.replicas[0].rpcUrl;
export const { genesis, genesisHash } = await callMethod(
  createClient({ transport: http(arbiterUrl) }),
  "arbiter_getConfig",
);

const chain = defineChain({
  ...chainConfig,
  id: Number(genesis.chainId),
  name: "Arbiter devnet",
  nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
  rpcUrls: { default: { http: [l2?.rpcUrl ?? descriptor.rollupRpcUrl] } },
  sourceId: l1?.chainId,
  contracts: {
    ...chainConfig.contracts,
    portal: l1 && { [l1.chainId]: { address: l1.portal } },
    disputeGameFactory: l1 && { [l1.chainId]: { address: l1.disputeGameFactory } },
  },
});

/** Returns the L1 of a devnet that was started with --l1. */
export function getL1Chain() {
  if (!l1) exitWithError(`${descriptorPath} has no L1: start the devnet with --l1`);
  return defineChain({
    id: l1.chainId,
    name: "Arbiter devnet L1",
    nativeCurrency: chain.nativeCurrency,
    blockTime: 1000,
    rpcUrls: { default: { http: [l1.rpcUrl] } },
    contracts: { multicall3: { address: "0xcA11bde05977b3631167028862bE2a173976CA11" } },
  });
}

/**
 * Returns the L1 contracts of a devnet that was started with --chain op-geth.
 * @returns {{l1StandardBridge: import("viem").Address, l1Token: import("viem").Address}}
 */
export function getOpGethContracts() {
  if (!l2) exitWithError(`${descriptorPath} has no op-geth: start the devnet with --chain op-geth`);
  return l2;
}

export const arbiter = new Arbiter({ url: arbiterUrl, chainId: chain.id, genesisHash, signers: descriptor.signers });
export const rollup = createPublicClient({ chain, transport: http(undefined, { batch: { batchSize: 100 } }) });
// A devnet of op-geth has no reference bridge.
export const bridge = descriptor.bridgeRpcUrl && createClient({ transport: http(descriptor.bridgeRpcUrl) });
export const user = loadAccount(descriptor.user);

/** Returns the account that reports deposits on a devnet without an L1. */
export function loadCustodian() {
  if (l1) exitWithError(`a devnet with --l1 has no custodian: bond an account with "arbiter l1 deposit"`);
  return loadAccount(descriptor.custodian);
}

/** @param {string} message */
function exitWithError(message) {
  console.error(message);
  process.exit(1);
}

/** Decrypts a version 3 keystore file. */
function loadAccount({ keystore, passwordFile }) {
  const { kdfparams, cipherparams, ciphertext, mac } = JSON.parse(readFileSync(keystore, "utf8")).crypto;
  const { salt, dklen, n, r, p } = kdfparams;
  const password = readFileSync(passwordFile, "utf8").split("\n")[0];
  const key = scryptSync(password, Buffer.from(salt, "hex"), dklen, { N: n, r, p, maxmem: 256 * n * r });
  const encrypted = Buffer.from(ciphertext, "hex");
  if (keccak256(concat([key.subarray(16), encrypted])) !== `0x${mac}`)
    throw new Error(`${passwordFile} does not decrypt ${keystore}`);
  const decipher = createDecipheriv("aes-128-ctr", key.subarray(0, 16), Buffer.from(cipherparams.iv, "hex"));
  return privateKeyToAccount(toHex(decipher.update(encrypted)));
}
