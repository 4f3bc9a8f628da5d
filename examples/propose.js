// Usage: node propose.js DEVNET_DIR
// Bonds a new identity, proposes the oldest unresolved epoch, waits for its certificate and withdraws the bond.

import { keccak256 } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { callMethod, retryRefusals, waitUntil } from "./arbiter.js";
import { arbiter, genesis, loadCustodian, rollup } from "./devnet.js";

/** Returns the output root after each segment of the epoch that follows parentBlock. */
async function fetchCheckpoints(parentBlock) {
  const lastBlock = parentBlock + BigInt(genesis.blocksPerEpoch);
  const blocksPerSegment = BigInt(genesis.blocksPerSegment);
  await waitUntil(async () => (await callMethod(rollup, "optimism_syncStatus")).safe_l2.number >= lastBlock);
  const outputs = [];
  for (let block = parentBlock + blocksPerSegment; block <= lastBlock; block += blocksPerSegment) {
    outputs.push(callMethod(rollup, "optimism_outputAtBlock", block));
  }
  return (await Promise.all(outputs)).map((output) => output.outputRoot);
}

const proposer = privateKeyToAccount(generatePrivateKey());
const deposit = { depositId: keccak256(proposer.address), account: proposer.address, amount: genesis.bond };
await arbiter.submitDeposit(loadCustodian(), deposit);
console.log(`bonded ${proposer.address}`);

const { epoch, claimId } = await retryRefusals(["epoch_not_sealed", "epoch_resolved"], async () => {
  const parent = await arbiter.callMethod("getRoot", "latest");
  await arbiter.verifyCertificate(parent);
  const checkpoints = await fetchCheckpoints(BigInt(parent.l2BlockNumber));
  return arbiter.submitProposal(proposer, { parent: parent.claimId, checkpoints, nonce: 0n });
});
console.log(`proposed claim ${claimId} for epoch ${BigInt(epoch)}`);

const root = await arbiter.waitForRoot(BigInt(epoch));
if (root.claimId !== claimId) throw new Error(`claim ${root.claimId} resolved, expected ${claimId}`);
console.log(`the claim resolved, with verified root ${root.root}`);

const { amount } = await arbiter.withdrawBond(proposer);
console.log(`withdrew the bond of ${BigInt(amount)} wei`);
