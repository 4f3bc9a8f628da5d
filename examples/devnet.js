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
  console.error(`${descriptorPath} does not exist: pass the --data-dir of a running "arbiter devnet"`);
  process.exit(1);
}
const descriptor = JSON.parse(readFileSync(descriptorPath, "utf8"));

export const arbiterUrl = descriptor.replicas[0].rpcUrl;
export const { genesis, genesisHash } = await callMethod(createClient({ transport: http(arbiterUrl) }), "arbiter_getConfig");

const chain = defineChain({
  ...chainConfig,
  id: Number(genesis.chainId),
  name: "Arbiter devnet",
  nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
  rpcUrls: { default: { http: [descriptor.rollupRpcUrl] } },
});

export const arbiter = new Arbiter({ url: arbiterUrl, chainId: chain.id, genesisHash, signers: descriptor.signers });
export const rollup = createPublicClient({ chain, transport: http(undefined, { batch: { batchSize: 100 } }) });
export const bridge = createClient({ transport: http(descriptor.bridgeRpcUrl) });
export const custodian = loadAccount(descriptor.custodian);
export const user = loadAccount(descriptor.user);

/** Decrypts a version 3 keystore file. */
function loadAccount({ keystore, passwordFile }) {
  const { kdfparams, cipherparams, ciphertext, mac } = JSON.parse(readFileSync(keystore, "utf8")).crypto;
  const { salt, dklen, n, r, p } = kdfparams;
  const password = readFileSync(passwordFile, "utf8").split("\n")[0];
  const key = scryptSync(password, Buffer.from(salt, "hex"), dklen, { N: n, r, p, maxmem: 256 * n * r });
  const encrypted = Buffer.from(ciphertext, "hex");
  if (keccak256(concat([key.subarray(16), encrypted])) !== `0x${mac}`) throw new Error(`${passwordFile} does not decrypt ${keystore}`);
  const decipher = createDecipheriv("aes-128-ctr", key.subarray(0, 16), Buffer.from(cipherparams.iv, "hex"));
  return privateKeyToAccount(toHex(decipher.update(encrypted)));
}
