// Usage: node withdraw.js DEVNET_DIR
// Starts a withdrawal with viem's own OP Stack action, and waits until the bridge has paid it (docs/concepts/bridge.md).

import { setTimeout } from "node:timers/promises";
import { parseGwei } from "viem";
import { getWithdrawals, walletActionsL2 } from "viem/op-stack";
import { callMethod, retryRefusals } from "./arbiter.js";
import { bridge, rollup, user } from "./devnet.js";

const client = rollup.extend(walletActionsL2());

const hash = await client.initiateWithdrawal({
  account: user,
  request: { to: user.address, value: parseGwei("1000"), gas: 21_000n },
});
const receipt = await client.waitForTransactionReceipt({ hash });
const [withdrawal] = getWithdrawals(receipt);
console.log(`withdrawal ${withdrawal.withdrawalHash} is in block ${receipt.blockNumber}`);

// The bridge answers null until it has paid, and "recovering" while it catches up or holds the payment.
let release = null;
while (release === null) {
  await setTimeout(500);
  release = await retryRefusals(["recovering"], () =>
    callMethod(bridge, "bridge_getRelease", withdrawal.withdrawalHash),
  );
}
console.log(`the bridge released ${BigInt(release.value)} wei to ${release.target}`);
