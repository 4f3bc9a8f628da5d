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
