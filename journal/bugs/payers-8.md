# A payer skipped a successor's first payouts

A model that tested payers found it. A payer that followed the manual refused payout 1 of the new deployment.

**Cause.** The manual made the number the idempotency key, and every deployment counts from 1.

**Fix.** The key is the genesis hash and the number.

**Test.** None in Go: only the manual changed.

**Cost and limits.** An existing payer must keep its old keys for the current deployment.
