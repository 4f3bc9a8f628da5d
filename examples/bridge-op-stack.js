// Usage: node bridge-op-stack.js DEVNET_DIR [--wait]
// Deposits and withdraws ETH and an ERC-20 token on a devnet that was started with --chain op-geth (docs/concepts/op-stack.md).
// It uses only viem's stock actions and the OP Stack's standard contracts, and never calls the arbiter.
// With --wait, it leaves the proofs and the payments to the devnet's finalizer.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { createWalletClient, erc20Abi, http, parseAbi, parseEther, parseEventLogs, publicActions } from "viem";
import {
  getL2TransactionHashes,
  publicActionsL1,
  publicActionsL2,
  walletActionsL1,
  walletActionsL2,
} from "viem/op-stack";
import { getL1Chain, getOpGethContracts, rollup, user as account } from "./devnet.js";

const l2StandardBridge = "0x4200000000000000000000000000000000000010";
const tokenFactory = "0x4200000000000000000000000000000000000012";
const abi = parseAbi([
  "function bridgeERC20(address localToken, address remoteToken, uint256 amount, uint32 minGasLimit, bytes extraData)",
  "function createOptimismMintableERC20(address remoteToken, string name, string symbol) returns (address)",
  "event OptimismMintableERC20Created(address indexed localToken, address indexed remoteToken, address deployer)",
]);
const leavesToFinalizer = process.argv.includes("--wait");
const minGasLimit = 200_000;
const depositAmount = parseEther("3");
const withdrawalAmount = parseEther("1");

const { l1StandardBridge, l1Token } = getOpGethContracts();
const targetChain = rollup.chain;
const options = { account, transport: http(), pollingInterval: 250 };
const l1 = createWalletClient({ ...options, chain: getL1Chain() })
  .extend(publicActions)
  .extend(publicActionsL1())
  .extend(walletActionsL1());
const l2 = createWalletClient({ ...options, chain: targetChain })
  .extend(publicActions)
  .extend(publicActionsL2())
  .extend(walletActionsL2());

/**
 * @param {import("viem").PublicActions} client
 * @param {import("viem").Hash} hash
 */
async function waitForSuccess(client, hash) {
  const receipt = await client.waitForTransactionReceipt({ hash });
  assert.equal(receipt.status, "success", `status of transaction ${hash}`);
  return receipt;
}

/** @param {import("viem").Hash} hash of an L1 transaction that makes one deposit */
async function waitForDeposit(hash) {
  const [l2Hash] = getL2TransactionHashes(await waitForSuccess(l1, hash));
  await waitForSuccess(l2, l2Hash);
}

/**
 * @param {import("viem").PublicActions} client
 * @param {import("viem").Address} address of the token
 */
function getTokenBalance(client, address) {
  return client.readContract({ address, abi: erc20Abi, functionName: "balanceOf", args: [account.address] });
}

/** The fees of the L1 transactions that prove and finalize. */
let l1Fees = 0n;

/** @param {import("viem").Hash} hash of such a transaction */
async function recordFee(hash) {
  const receipt = await waitForSuccess(l1, hash);
  l1Fees += receipt.gasUsed * receipt.effectiveGasPrice;
}

/** @param {import("viem").TransactionReceipt} receipt of an L2 transaction that starts one withdrawal */
async function proveWithdrawal(receipt) {
  const { game, withdrawal } = await l1.waitToProve({ receipt, targetChain });
  if (leavesToFinalizer) return withdrawal;
  const proof = await l2.buildProveWithdrawal({ account, game, withdrawal });
  await recordFee(await l1.proveWithdrawal(proof));
  console.log(`proved ${receipt.transactionHash} against the root of L2 block ${game.l2BlockNumber}`);
  return withdrawal;
}

/**
 * Returns once the withdrawal is finalized, by this script or by a finalizer.
 * @param {import("viem").TransactionReceipt} receipt
 * @param {import("viem/op-stack").Withdrawal} withdrawal
 */
async function finalizeWithdrawal(receipt, withdrawal) {
  const readStatus = () => l1.getWithdrawalStatus({ receipt, targetChain });
  // waitToFinalize works too, but adds ten seconds.
  for (let status; status !== "finalized"; await setTimeout(l1.pollingInterval)) {
    // viem's calls can straddle the block in which a finalizer pays, and it then throws. A second read sees it.
    status = await readStatus().catch(readStatus);
    if (status === "ready-to-finalize" && !leavesToFinalizer) {
      await recordFee(await l1.finalizeWithdrawal({ targetChain, withdrawal }));
    }
  }
}

// Deposit ETH.
const l2Balance = await l2.getBalance(account);
const deposit = await l2.buildDepositTransaction({ mint: depositAmount, to: account.address });
await waitForDeposit(await l1.depositTransaction(deposit));
assert.equal(await l2.getBalance(account), l2Balance + depositAmount);
console.log("deposited 3 ETH");

// Mint the L1 token, create its L2 counterpart, and deposit it.
await waitForSuccess(l1, await l1.sendTransaction({ to: l1Token, value: depositAmount }));
const creation = { address: tokenFactory, abi, functionName: "createOptimismMintableERC20" };
const { logs } = await waitForSuccess(
  l2,
  await l2.writeContract({ ...creation, args: [l1Token, `${Date.now()}`, "T"] }),
);
const l2Token = parseEventLogs({ abi, logs })[0].args.localToken;
const approval = { address: l1Token, abi: erc20Abi, functionName: "approve", args: [l1StandardBridge, depositAmount] };
await waitForSuccess(l1, await l1.writeContract(approval));
await waitForDeposit(
  await l1.writeContract({
    address: l1StandardBridge,
    abi,
    functionName: "bridgeERC20",
    args: [l1Token, l2Token, depositAmount, minGasLimit, "0x"],
  }),
);
assert.equal(await getTokenBalance(l2, l2Token), depositAmount);
console.log("deposited 3 tokens");

// Start both withdrawals, and prove them once the arbiter's root is on L1.
const l1Balance = await l1.getBalance(account);
const l1TokenBalance = await getTokenBalance(l1, l1Token);
const request = { to: account.address, value: withdrawalAmount, gas: 21_000n };
const etherReceipt = await waitForSuccess(l2, await l2.initiateWithdrawal({ request }));
const tokenReceipt = await waitForSuccess(
  l2,
  await l2.writeContract({
    address: l2StandardBridge,
    abi,
    functionName: "bridgeERC20",
    args: [l2Token, l1Token, withdrawalAmount, minGasLimit, "0x"],
  }),
);
assert.equal(await getTokenBalance(l2, l2Token), depositAmount - withdrawalAmount);
const etherWithdrawal = await proveWithdrawal(etherReceipt);
const tokenWithdrawal = await proveWithdrawal(tokenReceipt);

await finalizeWithdrawal(etherReceipt, etherWithdrawal);
assert.equal(await l1.getBalance(account), l1Balance + withdrawalAmount - l1Fees);
console.log("withdrew 1 ETH");

await finalizeWithdrawal(tokenReceipt, tokenWithdrawal);
assert.equal(await getTokenBalance(l1, l1Token), l1TokenBalance + withdrawalAmount);
console.log("withdrew 1 token");
