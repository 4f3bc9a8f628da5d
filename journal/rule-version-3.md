# What rule version 3 changed

A released rule version never changes, because replicas of two releases must compute the same state hash
([rule-version-2.md](rule-version-2.md)). These corrections therefore needed a new version. The state machine keeps the earlier
behaviour for a cluster whose version has not risen yet.

| Subject | Version 3 | Version 2 |
|---|---|---|
| Entry cutoff | It refuses new claims, and backers of unendorsed claims. | It refuses only new claims. |
| Losing the last vanguard | Both windows still apply. | Every claim has one window. |
| Revoking a sequencer as compromised | It voids the unresolved seals. | Seals are never voided. |
| Release | It carries a proof, which the state machine verifies. | It has no proof. |
| Import after `open` | It needs the governors. | One bridge or guardian key suffices. |
| Governance action | It can combine parts, approve signers, revoke certificates and mark withdrawals as spent. | It is one change, cancellation or revocation of keys. |

Version 1 behaves like version 2 without vanguards. It has no governance, no bridge record, no vault, and no limit on
proposals below another identity's claims. An upgraded deployment starts with no vanguards, bridges, monitors or
guardians; it gets its first governors once, and they appoint the rest.
