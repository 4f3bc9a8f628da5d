// Usage: node extract-runtime-code.js
// Prints internal/ops/devnet/opgeth/runtime_code.json: the OP Stack contracts of `devnet --chain op-geth`, as their
// package publishes them.

import { createRequire } from "node:module";

const names = [
  "GasPriceOracle",
  "L1Block",
  "L1CrossDomainMessenger",
  "L1StandardBridge",
  "L2CrossDomainMessenger",
  "L2StandardBridge",
  "L2ToL1MessagePasser",
  "OptimismMintableERC20Factory",
  "WETH98",
];

/**
 * @param {string} name
 * @returns {string}
 */
function readRuntimeCode(name) {
  const path = `./node_modules/@eth-optimism/contracts-bedrock/forge-artifacts/${name}.sol/${name}.json`;
  return createRequire(import.meta.url)(path).deployedBytecode.object;
}

console.log(JSON.stringify(Object.fromEntries(names.map((name) => [name, readRuntimeCode(name)])), null, 2));
