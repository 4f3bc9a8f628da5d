# consumers-4: a bridge with a truncated log ignored its watermark

**Found by** a model that tested the consumers of roots. The log lost a payout, the cluster was restored without that record, and the bridge
stayed ready and forgot the payment.

**Cause.** Pebble opened the earlier state without an error, and only an empty record inherited the watermark.

**Fix.** Every start inherits it: the halt, the denial, the other payers and the counts. The bridge halts if both the record and the arbiter
lack an item, and an import refuses a record that has lost releases.

**Test.** `TestRecordWithATruncatedWALKeepsItsRestrictions`.

**Cost.** A power loss right after `bridge resume --config` can bring the halt back, because the watermark is not synced.
