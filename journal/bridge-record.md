# The bridge's record

The bridge must pay each withdrawal and payout once, and must notice if the cluster's history changes under it. The
alternatives below were rejected by reasoning; none was built or timed.

| question | choice | rejected |
|---|---|---|
| exactly once | the credit, and the withdrawal hash or payout number, in one synced Pebble batch | an intent log, which only an external L1 would need |
| start of the hold | when the bridge accepts the root | when the user proves, as in the OP portal. That needs a second call, and the hold guards against a wrong root, not a wrong proof |
| change of signers | edit the pinned list between adding and removing a replica | a signed chain of signer sets. It needs a new signed type, and lets a majority of replica keys replace the pin |
| detecting a rollback | compare the last item of each list at every poll, and all deposits and payouts at start, after a failed read and every 10 minutes | the last item only. That suffices for roots, whose claim IDs form a hash chain, but not for payouts |

The complete comparison is linear in the number of payouts, and new roots wait for it. A running hash of the payouts in
the arbiter's summary would make it constant.

## A wrong guess

Pages first had 250 items, about 55 KB. Admission counts a result above 50 KB against an unbonded client, so the complete
comparison of a long record would have demoted the bridge to the class of junk senders. This came from reading the cost
model and was not observed. Pages now have 100 items.

## Can the tests fail?

SIGKILL keeps the page cache, so the unit tests also reopen a copy of the file system that has only synced data.

| planted fault | failing unit tests |
|---|---|
| commit without sync | 4 |
| the withdrawal hash is not saved | 1 |
| no complete comparison after a failed read | 1 |

# Moving the record into the log

The design above made one disk the only record of releases. With the first release's binary, a withdrawal was paid again
after the directory was emptied, and a hold of 4 s ended while the bridge was stopped for 5 s.

| option | result |
|---|---|
| a Raft group of bridges | not built: a second cluster to operate, with its own recovery rules |
| only a count of releases in the log, so that a stale bridge stops | not built: it detects a lost disk but can't recover from one |
| each release in the arbiter's log, unique by withdrawal hash | chosen. Balances become a function of two replicated lists |

The cost is that a claim needs a majority of the replicas, where before an accepted root needed none. A release signs a
random nonce. Without it, two bridges with one key send the same submission, and both get the first one's success.

## The upgrade

A version 1 cluster has no list, and the bridge gets its role only after a notice period.

| option | result |
|---|---|
| pay nothing until the list is open | safe, but it stops withdrawals for the whole upgrade |
| every version 1 directory keeps paying | two copies pay twice |
| only the original directory keeps paying, and only it opens the list | chosen |

A version 1 directory has no identity marker. But Pebble's `LOCK` file is created before the first root is accepted, and
that root has a timestamp, so a later birth time means a copy. This can't see a disk snapshot or an overwrite in place.
The same gate, `open`, makes an anchored deployment safe by default. An import from another deployment requires that one
to have denied epoch 1: a pause is not enough, because a later resume would let both pay the same withdrawal.

## The hold

It is a clock that runs for 2 s after each answer "not paused" from the arbiter. Arbiter time was rejected because it
stands still when no claim is pending. Plain process uptime was rejected because no monitor can pause during an outage.

## Roots and restarts

One stream per replica replaced the 200 ms poll, which stays as the fallback. With a single stream that fails over, a
silent replica would cost the 750 ms failover timeout. Hash chains in the summary replaced the complete comparison.

Three replicas and the bridge ran as processes on 8 cores that were shared with other work, so these are upper bounds.

| measure | pages of 100, load average 59 | pages of 1,000, load average 81 |
|---|---|---|
| a client's `resolved` event to the return of `bridge_waitForRoot`, 40 epochs: median, maximum | 1.9 ms, 8.1 ms | 2.2 ms, 13.7 ms |
| SIGKILL to ready with 100,000 releases, three times | 620, 212, 293 ms | 857, 376, 216 ms |
| empty directory to ready with 100,000 releases | 20.4 s | 17.1 s |
| import of those releases (always 100 at a time) | 31 s | 42 s |

The guess that one sync per page dominated the catch-up is not supported: ten times fewer pages gained little, although
the load differed.

## A defect that a test found

The first version removed the timeout of page requests, so that slowness could not restart them. A bridge with outdated
signers then retried one page for ever and stayed ready. It now fails `/readyz` when a resolved root is 400 ms late.
