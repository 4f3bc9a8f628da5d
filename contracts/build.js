// Usage: node build.js [--check]
// Writes the Go bindings, with abigen: our contracts compiled from source, and the OP Stack's as its package publishes
// them. With --check it writes nothing, and fails if a committed file differs.

import { execFileSync } from "node:child_process";
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

/** @typedef {{abi: {type: string, name?: string}[], bin: string}} Contract */

const bindingDirectory = "../internal/l1/bindings";
const testArtifactDirectory = "../internal/l1/l1test/testdata";
const opStackPackage = "node_modules/@eth-optimism/contracts-bedrock";

/** The functions and events that get a binding. Constructors and errors always do. */
const opStackMembers = {
  DisputeGameFactory: [
    "create",
    "findLatestGames",
    "gameAtIndex",
    "gameCount",
    "gameImpls",
    "games",
    "initBonds",
    "initialize",
    "owner",
    "setImplementation",
    "setInitBond",
    "transferOwnership",
  ],
  OptimismPortal2: [
    "blacklistDisputeGame",
    "checkWithdrawal",
    "disputeGameBlacklist",
    "disputeGameFactory",
    "disputeGameFinalityDelaySeconds",
    "donateETH",
    "finalizedWithdrawals",
    "finalizeWithdrawalTransactionExternalProof",
    "guardian",
    "initialize",
    "numProofSubmitters",
    "paused",
    "proofMaturityDelaySeconds",
    "proofSubmitters",
    "provenWithdrawals",
    "proveWithdrawalTransaction",
    "respectedGameType",
    "respectedGameTypeUpdatedAt",
    "setRespectedGameType",
    "superchainConfig",
    "systemConfig",
    "WithdrawalFinalized",
  ],
  Proxy: ["implementation", "upgradeToAndCall"],
  SuperchainConfig: ["initialize", "pause", "unpause"],
  SystemConfig: ["initialize"],
};

/** The files whose interfaces get a binding. */
const boundInterfaces = ["src/CurrentOpStack.sol", "src/ReplacementRelay.sol"];

const settings = {
  evmVersion: "cancun",
  viaIR: true,
  optimizer: { enabled: true, runs: 10_000 },
  // The vault's address depends on its bytecode, which a metadata hash would change with every comment.
  metadata: { appendCBOR: false },
  outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
};

/** @param {string} path */
function readText(path) {
  return readFileSync(path, "utf8");
}

/**
 * @param {Record<string, Contract>} contracts
 * @returns {string} Go source
 */
function generateBindings(contracts) {
  const abigen = ["-modfile", "internal/ops/devnet/geth/geth.mod", "github.com/ethereum/go-ethereum/cmd/abigen"];
  return execFileSync("go", ["run", ...abigen, "--v2", "--pkg", "bindings", "--combined-json", "-"], {
    cwd: "..",
    input: JSON.stringify({ contracts }),
    encoding: "utf8",
    maxBuffer: Infinity,
  });
}

/**
 * @param {string} directory
 * @returns {Record<string, Contract>} the contracts that can be deployed, and the interfaces
 */
function compileContracts(directory) {
  const paths = readdirSync(directory).map((name) => `${directory}/${name}`);
  const sources = Object.fromEntries(paths.map((path) => [path, { content: readText(path) }]));
  const readImport = (/** @type {string} */ path) => ({
    // A test double imports libraries of the OP Stack, some of which pin the compiler's version.
    contents: readText(path.startsWith("@") ? `node_modules/${path}` : path).replace("solidity 0.8", "solidity ^0.8"),
  });
  const input = JSON.stringify({ language: "Solidity", sources, settings });
  const output = JSON.parse(solc.compile(input, { import: readImport }));
  if (output.errors) throw new Error(output.errors.map((error) => error.formattedMessage).join("\n"));
  const contracts = {};
  for (const path of paths) {
    for (const [name, { abi, evm }] of Object.entries(output.contracts[path])) {
      if (evm.bytecode.object || boundInterfaces.includes(path)) contracts[name] = { abi, bin: evm.bytecode.object };
    }
  }
  return contracts;
}

/** @returns {Record<string, Contract>} */
function extractOpStackContracts() {
  const contracts = {};
  for (const [name, members] of Object.entries(opStackMembers)) {
    const { abi, bytecode } = JSON.parse(readText(`${opStackPackage}/forge-artifacts/${name}.sol/${name}.json`));
    contracts[name] = {
      abi: abi.filter((entry) => ["constructor", "error"].includes(entry.type) || members.includes(entry.name)),
      bin: bytecode.object.slice("0x".length),
    };
  }
  // This is runtime code, for the genesis of the devnet's L1.
  const preinstalls = readText(`${opStackPackage}/src/libraries/Preinstalls.sol`);
  const [, multicall] = preinstalls.match(/MultiCall3Code =\s+hex"(\w+)"/);
  return { ...contracts, Multicall3: { abi: [], bin: multicall } };
}

/** @returns {Generator<[path: string, content: string]>} */
function* generateFiles() {
  yield [`${bindingDirectory}/arbiter.gen.go`, generateBindings(compileContracts("src"))];
  yield [`${bindingDirectory}/opstack.gen.go`, generateBindings(extractOpStackContracts())];
  yield [`${bindingDirectory}/opstack.LICENSE`, readText(`${opStackPackage}/LICENSE`)];
  for (const [name, { abi, bin }] of Object.entries(compileContracts("test"))) {
    yield [`${testArtifactDirectory}/${name}.json`, `{\n"abi": ${JSON.stringify(abi)},\n"bytecode": "0x${bin}"\n}\n`];
  }
}

process.chdir(import.meta.dirname);
for (const [path, content] of generateFiles()) {
  if (!process.argv.includes("--check")) {
    writeFileSync(path, content);
  } else if (!existsSync(path) || readText(path) !== content) {
    console.error(`${path} differs from its source: run "npm run build" in contracts/`);
    process.exitCode = 1;
  }
}
