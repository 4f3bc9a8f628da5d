# The finalizer's allowance and queue

## The fee limit

`daily_fee_limit` was a sum since midnight, in the data directory. Losing that directory allowed the limit again, and a deposit that a
reorganization removed counted as a fee, and stopped all payments until midnight. So did 33 withdrawals whose targets burn gas. The
[review](finalizer-review.md) rejected four fixes, of which all kept the day.

| Option | Result |
|---|---|
| An event of the batcher, and the sum of today's receipts | Not built. It changes the contract, misses cancellations and the creation, and keeps the stop until midnight. |
| A leaky bucket that starts full without a record | Safe, but a finalizer that loses its record before each payment never pays. `TestFinalizerThatCrashesInEveryRoundPaysEverything` requires that it does. |
| **The same, started 32 blocks ago and replayed** | Chosen. Every node has that state. A key whose nonce was 0 then starts with the whole allowance. |

The level that is rebuilt is never below the true one, so any number of losses keeps the bound: in a time T, at most the limit plus T
times its rate. A period of 24 hours could therefore cost twice the limit, until the [review](payer-review.md) halved the bucket. After a loss at the default
limit, 0.0044 ETH is available at once, and the 0.048 ETH that a batch reserves at the highest default fee takes about an hour.

A removed deposit still counts as a fee, but it can only empty the allowance, which starts to refill in the next block.

## The queue

Withdrawals whose payments always fail stayed in the queue of 100,000, and then kept every later one out.

| Option | Result |
|---|---|
| Drop a withdrawal after some failures | Rejected. An underfunded portal makes every payment fail, and would drop them all. |
| **A second capacity of 100,000 for those that have failed, beyond which the oldest go** | Chosen. It doubles the bound on the memory. |

## Left

Whoever cycles `min_value` still competes for the allowance, because the value returns to them. Serving the highest value first would
make an attacker lock more ETH than the users do, but lets large withdrawals starve small ones. That remains the known issue finalizer-load.
