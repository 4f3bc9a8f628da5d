# One quorum reader

## The problem

Eight places sent a query to all endpoints and counted a majority, each with its own goroutines, timeout and error. A
design review counted about 35 bug notes about one faulty endpoint, and a fix in one copy never reached the others.

The eight differ more than the review assumed:

| caller | compares | after a failed query | without a majority |
|---|---|---|---|
| `opstack` | lists, element by element | repeats it, but waits only for timeouts | fails early; "pruned" is a vote too |
| bridge summary | a predicate | no retry | fails; for a pause or a denial, merges all answers |
| bridge pages | lists | repeats it for 5 s | accepts unanimous answers |
| bridge portal | "has one" | repeats it forever | keeps waiting |
| agent's certified root | a digest, or one valid certificate | no retry | no root |
| revocations | each serial number | no retry | the revocation stays in force, unconfirmed |
| trusted history | each item, and the highest counter | no retry | fails |
| rollup group | "equal to mine" | repeats it for 2 s | false |

## Options

| option | verdict |
|---|---|
| Move `QueryMajorityList` unchanged | Rejected. It returns once no majority is possible. The bridge would then miss the pause of a slow replica, which counts when there is no majority |
| One policy value for each row of the table | Rejected. Most values would have one user, and the package would know about pauses and pruning |
| `Reader.Collect` with a predicate for "decided", and `ReadMajority` with two policies above it | Chosen |

`FailEarly` ends a read that can't succeed. `WaitForAll` is for a caller that falls back on a minority's answers. The
fallback stays with the caller, because its safe direction differs: one report suffices for a pause, and a payout needs
all reports.

The trusted history never returns early. It takes the highest counter that a majority has reached, and a faulty voter
among the first two answers could lower that. It now reads the voters concurrently, where it used to read them in turn.

## Faults that the move revealed

- **The error blamed a healthy node.** Every node started with the error "no response". Two refused connections decide
  the read before the third node can answer, so that text remained. Now a node has no error until it fails or the read
  times out. A dissenting node is named too. `TestErrorNamesOnlyTheNodesThatAreDown` failed before.
- **A stopping bridge recorded one replica's payouts.** The page reader took the end of its caller's context for its own
  5 s timeout, and the answers so far were unanimous. A faulty replica only had to be first while the bridge stopped.
  `TestStoppingBridgeRecordsNoPayoutOfOneReplica` failed on the old code, and on my first translation of it.
- **A URL that `arbiter_urls` listed twice had two votes.** `connect.ListReplicas` now removes repeated URLs.

## Mistakes in the first draft

- It returned the first of the agreeing answers in the order of the configuration. The bridge compares only a predicate
  and then uses the whole summary, so a faulty first replica would always have supplied it. The reader returns the answer
  that completed the majority, as the old code did.
- It searched each replica's revocations linearly for each candidate. A faulty replica controls both lengths. The lists
  are now sorted.

## Node IDs of replicas

The reader counts agreeing answers by reported node ID, and only rollup nodes report one. Members of the rollup group
have distinct TLS names. Replicas could send the same header, but deduplication by ID keeps the number of configured
endpoints as the denominator. A bridge with three names for one replica would then never see a majority for a portal, and
would keep paying beside it. Removing repeated URLs lowers the denominator too, so it is safe. Two host names of one
replica still count twice, and the manual says so.

## A certificate instead of the vote on payouts

If no majority answers in 5 s, the bridge accepts a page on which all answering replicas agree, even if that is one.
`arbiter_getPayoutCertificate` can't replace this:

- It exists only with a vault, where the bridge pays nothing. Where the bridge is the custodian, the result is null.
- Its digest names the vault and L1's chain ID. Voters check it against the hash of each prefix of the payouts, which the
  replicated state stores only with a vault. Storing it always changes the state, and so needs a rule version.
- The hash chains omit the deposits' IDs and the sequence numbers, which a restore reads from the bridge's record. So even
  with a vault, the certificate would not verify all that the bridge records.

Failing without a majority was rejected again: replicas that are lost for good, but remain in `arbiter_urls`, would
block every payout. So the fallback stays. It needs a faulty replica and a bridge that can't reach any honest one for 5 s,
and the bridge still pays no more than the custodian's deposits.

The replacement is in [certified-statements.md](certified-statements.md). It signs pages instead of the hash chain.

## Size

The review expected 400 fewer lines. The package has 327 without its tests, which is more than the callers lost. A copy's
fan-out was only about 20 lines, and the rest of each copy was the policy in the table.
