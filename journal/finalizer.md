# Paying every withdrawal on L1

## Problem

At 869c424 a user of an L1 deployment came back twice and paid for two transactions. A model that measured 7,800 withdrawals found
574,000 and 366,000 gas for the portal's two calls, and 603,000 and 566,000 with `l1 finalize`. The target was a service that does both
steps, and uses 90% of its gas budget on a backlog of 5,000.

Three properties of the stock portal shape the design:

- It stores a proof under its submitter, and a second proof of that submitter restarts the delay.
- It finalizes a withdrawal whose payment fails, returns no result, and gives the target all of its gas.
- A messenger keeps a message that fails, and the portal then reports success.

`l1.Sender` stores nothing, and needs calls whose repetition is harmless. A proof is no such call.

## How to batch

| option | result |
|---|---|
| one transaction for each step | not built. A repeated proof restarts the delay, and a node keeps 16 pending transactions of an account |
| Multicall3 | not built. It would be the submitter for everybody, so anyone could restart every delay |
| creation code for each batch, as in `GuardPayment` | not built. Each batch would be another submitter, and pay for a new account |
| a contract for each key, and reliance on other keys' proofs | not built. An outsider proves first, and again just before each maturity, for 360,000 gas a delay |
| **one ownerless contract for the deployment, which replaces only a void proof** | `WithdrawalBatcher`. Repetitions, a second finalizer and an outsider's call all become no-ops |

The price is a second statement of when a game is void, in Solidity beside `checkGame`. The service uses only the contract's, through
`readStates`, which also makes 128 states one request. The contract's creation costs 10,805,157 gas, so it waits for the first withdrawal.
If two finalizers send it together, one transaction fails.

Sharing trie nodes within a batch was not built. By arithmetic it saves about a third of the calldata, which is 3% of a proof's gas.

## Payments that fail

No simulation knows the next block, and a target can tell a simulation by its gas price. So each payment is a call of its own with 3.5
million gas, which reverts unless the holder's balance has fallen, or the messenger lists the message as successful. The latter protects
tokens, which `l1 finalize` only simulates. A withdrawal with neither value nor messenger leaves no evidence, and is left to its user.

The double of the current portal kept the ETH of a failed payment, so the check would have taken it for a payment. The real portal
returns it to the lockbox, as copies of its source show, and the double now does too.

A target that passes each simulation and burns its gas in each block would drain the key. The finalizer must learn of that failure:

| option | result |
|---|---|
| receipts | not built: the sender has none after a crash |
| an event | not built: it needs log searches, and their progress |
| **a counter in the contract, for each caller** | one new slot for the first failure. It arrives with the other state, and follows reorganizations |

The delay starts at a minute and quadruples, so such a withdrawal gets about ten attempts in a year.

**A wrong first version.** It tried the oldest due payments first, failed ones included. A plan has eight simulations, and a burning target
takes a quarter of one. With the longest backoff of 256 s, about 700 such withdrawals of 0.01 ETH would have stopped all later payments for
good. Rereading the code found it, and `TestManyFailingPaymentsStarveNoLaterOne` failed. Entries that have failed now go last.

## The budget

| option | result |
|---|---|
| limit the transactions' gas limits | not built. The last step needs 3.8 million gas that it doesn't use, so 10 million would allow 62% |
| a token bucket of used gas | not built: it needs receipts, and a burst could fill blocks |
| **limit the simulated gas in each block** | the contract returns each step's gas. No state is needed |

The Amsterdam rules charge new state to a reservoir above 16,777,216 gas, which `gasleft()` does not show. Each simulation and transaction
therefore stays below that, and a larger budget takes several transactions. `eth_estimateGas` is of no use, because the contract also
succeeds with too little gas. It must: otherwise a burning target would revert the whole batch.

A budget for each block does not bound what an attacker can make the operator spend by cycling `min_value`. `daily_fee_limit` does. It
adds up the decreases of the balance, and becomes the sender's existing `Reserve`. Tokens are listed by their L2 address, because anyone
can create an L2 token that names a valuable L1 token, and each of its withdrawals would cost a proof.

For roots, the budget is at most half of a block. A batch of over 35 roots needs more, so the finalizer also skips a block after one with
eight or more new roots. That can't protect the first batch of a backlog: if both are pending, the relayer can miss two blocks before it
shrinks its batch. A lower tip than the relayers' was rejected, because builders then leave the finalizer out. Asking the arbiter for
waiting roots was rejected, because dead relayers would then stop all payments.

## Listing

The bridge's reader proves a list complete up to one root, from a cursor at an earlier root. The finalizer has only the newest root's
state, and can be a year behind. A page's last block then has no proof, and a lying node could move a stored cursor past withdrawals for
good. So the count is what matters: logs below it are skipped, and after a gap the cursor's block moves back twice as far each time.
Only a start after block 0 trusts the majority of the nodes. A [review](finalizer-review.md) found two bugs here.

## Measurements

All on three cores of a shared machine, one run each. `TestFinalizerPaysABacklog` runs a replica, a rollup node, a proposer, a relayer,
the finalizer and geth as processes, with one L1 block a second, which is twelve times Ethereum's rate. The share counts from the
finalizer's start to its last payment, and does not count the contract's creation as used gas.

| withdrawals | targets | `gas_per_block` | blocks | gas for each | share of the budget |
|---|---|---|---|---|---|
| 100, with the race detector | 91 | 10,000,000 | 13 | 793,842 | 61.1% |
| 1,000 | 724 | 10,000,000 | 88 | 792,558 | 90.1% |
| 5,000 | 2,908 | 10,000,000 | 424 | 787,920 | **92.9%** |
| 5,000 | 2,908 | 30,000,000 | 140 | 782,870 | **93.2%** |

The limits for the last two rows are 394 and 131 blocks. One block goes to the creation, and about three to the portal's delay for the
last proofs, which is why the small backlogs miss 90%. The rest is 4-6% of each block: the step that no longer fits, and gas that the plan
counts but L1 does not charge, such as refunds. The finalizer waits for blocks: 97 s into the third run it had used 4 s of CPU time and 74 MB.

With a new target each, a withdrawal costs 843,000 gas in a backlog of 1,000. Two finalizers that send the same batches use 989,000,
or 17% more, because the second still pays for its calldata.

`chaos --l1` now has two finalizers, of which one is killed every few blocks, in half of the cases with its data directory. The limit of 12
blocks from a root to its payment was set before the first run.

| seed | automatic payments | finalizer crashes | most blocks to a payment | to a root | violations |
|---|---|---|---|---|---|
| 1, before failed entries went last | 124 | 29 | 6 | 2 | 0 |
| 2 | 127 | 31 | 5 | 2 | 0 |
| 3 | 128 | 31 | 5 | 2 | 0 |

A later review ran a build with four known defects, and [each was reported](fault-testing.md#changes-since-the-fourth-release).

The earlier workload is unchanged, and stays with `l1 finalize` because it is below `min_value`. The run's builder took each transaction's
gas limit as used. The finalizers' unused gas would have left its full blocks a quarter empty, so it now fills that gas.

## Wallets

A wallet's own finalization reverts if the finalizer was first. The finalizer therefore waits a minute longer for a withdrawal with another
proof. That does not help a wallet that proves late: the viem example of 869c424 passed twice on a devnet with a finalizer, and once waited
forever for `ready-to-finalize`, because the withdrawal was already paid. The examples now accept `finalized`.

## Not done

- A withdrawal through the messenger that a bridge hook would hold counts as failing, and stays with its user.
- `gas_per_block` bounds the plan. A target that uses more gas than in its simulation can add about 4.3 million to a transaction.
- The queue holds 100,000 withdrawals, failing ones included. Later epochs wait behind them.
- A new finalizer needs the logs since `first_l2_block`, and verifies all of their withdrawals, also the paid ones.
- The fault runs use portal 3.10.0 and the reference rollup. The current portal ran only as a double, in the package's tests.
