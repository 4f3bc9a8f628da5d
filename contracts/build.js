// Usage: node build.js [--check]
// Writes the artifacts that the Go code embeds: our contracts compiled from source, and the OP Stack's as its package
// publishes them. With --check it writes nothing, and fails if a committed artifact differs.

import { existsSync, mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import solc from "solc";

const artifactDirectory = "../internal/l1/artifacts";
const testArtifactDirectory = "../internal/l1/testdata";
const opStackPackage = "node_modules/@eth-optimism/contracts-bedrock";
const opStackContracts = ["DisputeGameFactory", "OptimismPortal2", "Proxy", "SuperchainConfig", "SystemConfig"];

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
 * @param {object[]} abi
 * @param {string} bytecode
 */
function encodeArtifact(abi, bytecode) {
  return `{\n"abi": ${JSON.stringify(abi)},\n"bytecode": "${bytecode}"\n}\n`;
}

/** @returns {Generator<[path: string, content: string]>} */
function* compileContracts() {
  const paths = ["src", "test"].flatMap((directory) => readdirSync(directory).map((name) => `${directory}/${name}`));
  const sources = Object.fromEntries(paths.map((path) => [path, { content: readText(path) }]));
  const callbacks = { import: (/** @type {string} */ path) => ({ contents: readText(`node_modules/${path}`) }) };
  const output = JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings }), callbacks));
  if (output.errors) throw new Error(output.errors.map((error) => error.formattedMessage).join("\n"));
  for (const path of paths) {
    const directory = path.startsWith("test/") ? testArtifactDirectory : artifactDirectory;
    for (const [name, { abi, evm }] of Object.entries(output.contracts[path])) {
      if (evm.bytecode.object) yield [`${directory}/${name}.json`, encodeArtifact(abi, `0x${evm.bytecode.object}`)];
    }
  }
}

/** @returns {Generator<[path: string, content: string]>} */
function* extractOpStackContracts() {
  const directory = `${artifactDirectory}/opstack`;
  yield [`${directory}/LICENSE`, readText(`${opStackPackage}/LICENSE`)];
  for (const name of opStackContracts) {
    const { abi, bytecode } = JSON.parse(readText(`${opStackPackage}/forge-artifacts/${name}.sol/${name}.json`));
    yield [`${directory}/${name}.json`, encodeArtifact(abi, bytecode.object)];
  }
  // This is runtime code, for the genesis of the devnet's L1.
  const preinstalls = readText(`${opStackPackage}/src/libraries/Preinstalls.sol`);
  const [, multicall] = preinstalls.match(/MultiCall3Code =\s+hex"(\w+)"/);
  yield [`${directory}/Multicall3.json`, encodeArtifact([], `0x${multicall}`)];
}

process.chdir(import.meta.dirname);
for (const [path, content] of [...compileContracts(), ...extractOpStackContracts()]) {
  if (!process.argv.includes("--check")) {
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, content);
  } else if (!existsSync(path) || readText(path) !== content) {
    console.error(`${path} differs from its source: run "npm run build" in contracts/`);
    process.exitCode = 1;
  }
}
