// Usage: node withdraw-l1.js DEVNET_DIR
// Withdraws from the rollup to L1 through the OP Stack's portal, on a devnet that was started with --l1 (docs/concepts/l1.md).
// It uses only viem's stock actions, and never calls the arbiter. These steps are needed only if no finalizer pays.

import { setTimeout } from "node:timers/promises";
import { createPublicClient, formatEther, http, parseEther } from "viem";
import { publicActionsL1, publicActionsL2, walletActionsL1, walletActionsL2 } from "viem/op-stack";
import { getL1Chain, rollup, user as account } from "./devnet.js";

const l1 = createPublicClient({ chain: getL1Chain(), transport: http() })
  .extend(publicActionsL1())
  .extend(walletActionsL1());
const l2 = rollup.extend(publicActionsL2()).extend(walletActionsL2());
const targetChain = l2.chain;
const initialBalance = await l1.getBalance(account);

// With too little gas for the target, anyone can finalize the withdrawal without paying it. Unused gas is free.
const request = { to: account.address, value: parseEther("0.5"), gas: 2_000_000n };
const receipt = await l2.waitForTransactionReceipt({ hash: await l2.initiateWithdrawal({ account, request }) });
const readStatus = () => l1.getWithdrawalStatus({ receipt, targetChain });
// viem's calls can straddle the block in which a finalizer pays, and it then throws. A second read sees it.
const getStatus = () => readStatus().catch(readStatus);
console.log(`initiated in L2 block ${receipt.blockNumber}: ${await getStatus()}`);

const { game, withdrawal } = await l1.waitToProve({ receipt, targetChain });
console.log(`game ${game.index} covers it: ${await getStatus()}`);

const proof = await l2.buildProveWithdrawal({ account, game, withdrawal });
const proveReceipt = await l1.waitForTransactionReceipt({ hash: await l1.proveWithdrawal(proof) });
console.log(`proved with ${proveReceipt.gasUsed} gas: ${await getStatus()}`);

// waitToFinalize works too, but adds ten seconds.
while ((await getStatus()) === "waiting-to-finalize") await setTimeout(l1.pollingInterval);

if ((await getStatus()) === "finalized") {
  console.log("a finalizer has paid it");
} else {
  const hash = await l1.finalizeWithdrawal({ account, targetChain, withdrawal });
  const finalizeReceipt = await l1.waitForTransactionReceipt({ hash });
  console.log(`paid with ${finalizeReceipt.gasUsed} gas: ${await getStatus()}`);
}
console.log(`the L1 balance rose by ${formatEther((await l1.getBalance(account)) - initialBalance)} ETH`);
