# An abandoned restore or a false version stopped a bridge for good

A model that tested the restore's fixes found it. After the documented return to the old directories, the bridge refused
every summary for its lower bridge version. One replica that reported a false, high version had the same effect.

**Cause.** The check against a replaced cluster trusted the highest version that any one replica had ever sent.
`operator-record.json` had the same rule, and so ignored later pauses.

**Fix.** A majority of `arbiter_urls` overrules the recorded version. The comparison with the recorded roots, deposits and
payouts follows, so a rolled-back cluster halts the bridge. The operator's record drops a version that is far ahead.
A reset by `bridge resume --config` was rejected, because a faulty replica could stop the bridge again at once.

**Test.** `TestOnlyAMajorityOfReplicasOverrulesTheRecordedVersion` and `TestOperatorRecordKeepsAPauseAfterAnAbandonedRestore`.

**Cost.** A bridge follows a replaced cluster that runs without fences at a majority of its URLs and agrees with its record.
