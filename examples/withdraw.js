// Usage: node withdraw.js DEVNET_DIR
// Withdraws from the rollup through the bridge, with viem's own OP Stack actions (docs/bridge.md).

import { parseGwei } from "viem";
import { getWithdrawals, publicActionsL2, walletActionsL2 } from "viem/op-stack";
import { callMethod, retryRefusals } from "./arbiter.js";
import { arbiter, bridge, rollup, user } from "./devnet.js";

const client = rollup.extend(publicActionsL2()).extend(walletActionsL2());

const hash = await client.initiateWithdrawal({
  account: user,
  request: { to: user.address, value: parseGwei("1000"), gas: 21_000n },
});
const receipt = await client.waitForTransactionReceipt({ hash });
const [withdrawal] = getWithdrawals(receipt);
const epoch = BigInt((await arbiter.callMethod("getRootForBlock", receipt.blockNumber)).epoch);
console.log(`withdrawal ${withdrawal.withdrawalHash} is in block ${receipt.blockNumber} of epoch ${epoch}`);

const root = await arbiter.waitForRoot(epoch);
console.log(`epoch ${epoch} resolved, with verified root ${root.root}`);

const output = { outputIndex: epoch, outputRoot: root.root, l2BlockNumber: BigInt(root.l2BlockNumber) };
const { l2OutputIndex, outputRootProof, withdrawalProof } = await client.buildProveWithdrawal({ output, withdrawal });
const release = await retryRefusals(["epoch_unresolved", "hold_active"], () =>
  callMethod(bridge, "bridge_claimWithdrawal", { l2OutputIndex, outputRootProof, withdrawalProof, withdrawal }),
);
console.log(`the bridge released ${BigInt(release.value)} wei to ${release.target}`);
