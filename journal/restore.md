# Restore after the loss of a majority

## Problem

Loading a backup into a new cluster is unsafe in five ways. An epoch that the bridge has released money against is open
again. Payout numbers are issued a second time. A bond that was withdrawn or forfeited is back in its account. A claim
whose window had almost passed resolves before its lost rival is proposed again. And account versions repeat, so an old
signed withdrawal can unbond a prover.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Raise the payout counter and a minimum epoch | Leaves a gap in the payout list, and still pays the bond twice. |
| Refuse any backup older than the bridge | Every backup is older than the bridge. |
| Net each account: backup + lost deposits - lost payouts | Can't tell the treasury's unpaid share from a refund that is due, and accepts many wrong records. |
| Replay the record's deposits and payouts by submission sequence, with the ledger's own code, then require equal lists | Needs the custodian to mirror the deposit list. Chosen: any inconsistency shows as a differing payout. |

Pending claims are kept with a new window rather than dropped, since their proposals were acknowledged. They are all
orphaned only if a replayed payout empties an account that still backs one: the record doesn't say how that claim ended.

Versions and event numbers continue from the wall clock in microseconds. A counter of restores would repeat when one
backup is restored twice.

## What failed

The first replay skipped a payout whose sequence it had already reached. The property test, which cuts the executed
payouts at a random point, failed in its 18th run: one proof eliminates many identities under one sequence. Payouts are
now skipped by number.

The first run with real processes stopped the rollup node: an epoch taken from the record is resolved but has no seal,
which the node took for another chain. It now compares the root in that case.

## A surviving data directory

I first assumed that exporting its Pebble state would do. Pebble runs without its own write-ahead log, so that state can
be far behind, and the commit index isn't saved. The restore therefore replays the whole Raft log. That loses nothing
that the survivor has, but the tail may be uncommitted: a leader that was cut off can have resolved a claim in entries
that the majority replaced.

A leader never advances arbiter time more than 1 s past the committed value, so every entry more than 1 s older than the
last is committed. `--committed-only` stops there. It is not the default, because after the usual disaster, with all
replicas failing together, it would drop a second of acknowledged submissions.

## Governance

A backup from before a revocation would give the stolen key its role back. The bridges therefore also keep the governance
history. Copying the final parameters from their record would be simplest, but would let anyone who can edit a bridge's
directory appoint executors, and would not orphan the claims that a revocation as compromised removed. The restore
executes each lost action again instead, at its recorded time and with its signatures checked. Only the appointment of
the first governors has none.

A bridge can lag, or be lost with the replicas, so the signed files are a second source. They carry no time, so a change
from a file waits for its notice period again. Applying it at once could enact a change that was about to be cancelled.
