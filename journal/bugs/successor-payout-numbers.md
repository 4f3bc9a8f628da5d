# A successor deployment numbers its payouts from 1

A model that tested withdrawals listed it as a lead. It was checked by reading only.

A reference bridge can't confuse two deployments' payouts: its data directory is pinned to one genesis. Each deployment has its own vault.
For other payers, the manual makes the genesis hash part of a payout's idempotency key. Nothing was changed.
