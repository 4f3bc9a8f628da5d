# Review of the finalizer

A model that had not written `WithdrawalBatcher` or `internal/finalizer` read both, and tried them against the tests' geth: with the
stock portal 3.10.0, and with the double of the current one. It found no way to lose funds or to burn a withdrawal, and the contract is
unchanged. It found two bugs in the listing, which are fixed, and three limits, which are now known issues.

## The contract

| attempt | result | test |
|---|---|---|
| An outsider proves again through the batcher | The payment time stays | `TestOutsiderNeitherBurnsNorDelaysAWithdrawalThroughTheBatcher` |
| It passes another `holder`: itself, the batcher, the target or zero | Each finalization is undone, and only the outsider's own count of failures rises. A call that fails undoes all of its transfers, so no balance falls | the same |
| An earlier target leaves just enough gas for a burning one, so that the record of the failure runs out of gas | No revert at 200 gas limits around the threshold, with 4 kB of data | `TestBurningTargetRevertsNoBatchAtAnyGasLimit` |
| A proof that the batcher keeps and the portal refuses, which would end automatic payment for good | The batcher, `checkGame` and the portal agree after a blacklisting, another game type on either portal, an upgrade, a retirement and a migration | `TestBatcherAndGoAgreeWithThePortalOnVoidProofs` |
| A target calls the batcher again | By reading: a step has less gas than the loop demands, and `payOrRevert` refuses other callers | |
| A target returns much data | By reading: the portal copies none, and neither does `catch` | |
| A target passes the simulation and then fails | The existing tests hold. The count is per caller, so an outsider can't raise a finalizer's | |
| A target is cheap in the simulation, and then succeeds with 3.5 million gas | By reading: it cuts off later steps, which the next block repeats. It is paid, so it can't do that twice | |

The two rules for void proofs differ in one point. For a game without `anchorStateRegistry()`, Go answers "void", and the contract's
`readStates` reverts for the whole page. No such proof can get that far: every `ArbiterGame` since the first has the method, the type is
checked first, and a new registry retires all earlier games. So it was left.

The automatic proof lets anyone finalize a failing withdrawal directly at the portal. That is KJ12: they could already prove it themselves.

## Bug: one node could choose where a new finalizer starts

`FindCursorInLogs` used `queryPreferringMajority`, whose own comment allows it only for data that is verified. Without a majority in time
it takes any answer, and of two nodes it asks only one. A node that answered "no logs" made the finalizer skip every withdrawal up to the
latest root, and save that position. The manual said that no node can omit one. It affected every deployment whose first block is above 1,
at its first start and after each loss of the data directory.

It now needs a majority. The price is that a new finalizer with two `l2_urls` needs both. `TestOneNodeDoesNotSelectTheFirstCursor` failed
first. A concurrent change made the same fix. The function's other callers return proofs, receipts and lists for display.

## Bug: a long range without withdrawals stopped the listing for good

This is what a `first_l2_block` that is too early leads to, and so does a quiet chain. A round has 30 s, and a request covers at most
10,000 blocks. Both the search for the first cursor and the search for the next page began again after a timeout or an error. At 100 ms a
request, three million empty blocks would never end.

| option | result |
|---|---|
| no timeout for the listing | Rejected. One refused request still loses everything, and the nodes can prune the root's state meanwhile |
| advance the cursor's block past empty ranges | Rejected. A node that hides a log could move the cursor far past it, and each step back starts from wherever the last scan ended |
| **a separate `ScannedBlock`, which a gap in the nonces resets** | Kept. The first search continues from the last range that a majority found empty |

Both `...ContinuesAfterATimeoutInALongRangeWithoutWithdrawals` tests failed first. Their first version let the node return an error, and
passed on the old code, so it showed nothing. They now end the context.

The bridge reads with the same code and no timeout. It still begins an epoch's scan again after an error.

## The other effects of an early `first_l2_block`

- What the portal has paid costs no transaction: `TestEarlyFirstBlockPaysOnlyWhatThePortalHasNotPaid`.
- By reading, if the nodes lack the logs, the listing can fail until the key is raised. The error now names it.
- With a custodian, the portal pays again what a bridge has paid. The finalizer has no connection to the arbiter, which alone knows that,
  and the user can have the portal do the same. That was the known issue finalizer-first-block: see [single-payer.md](single-payer.md).

## `daily_fee_limit`

It holds across a reorganization that removes two blocks of batches: `TestDailyFeeLimitHoldsAcrossAReorganization`. By reading, a
transaction that is included again later counts twice, and so does a removed deposit count as a fee. Both err toward spending less.

It does not hold across the loss of the data directory, although the manual said that this "only saves time". That is the known issue
finalizer-fees, with an expected failure. No fix was good enough:

| option | why not |
|---|---|
| read the balance at midnight | It needs an archive node |
| take the day as used up if the key has a nonce and no record | Every loss would stop the payments for up to a day |
| count the fees in the contract | It sees neither the intrinsic gas, nor its creation, nor a cancellation, and the write needs the gas that is reserved for a failure |
| count only decreases that come with a new nonce | That fixes the removed deposit, but misses a reorganization to a more expensive transaction |

The limit also turns cheap load into an outage of automatic payment: at 10 gwei, the default buys 126 ordinary withdrawals, or about 25
whose targets burn gas. That and the full queue are finalizer-load. Users can always finalize their own.
