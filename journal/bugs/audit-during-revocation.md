# An audit reported correct eliminations if their seals were voided while it ran

**Found.** A model that tested clients' histories under load found it. The governors revoked a sequencer as compromised
during `arbiter audit`, which then reported a receipt for another seal as a violation.

**Cause.** The audit reads the governance history first and the seals later, so its history lacked the revocation.

**Fix.** An audit that finds a violation in an elimination starts again if the number of governance actions has risen. It
makes at most three attempts, so that a faulty replica can't suppress the report.

**Test.** `TestEliminationUnderAVoidedSealIsUnverified` also revokes during an audit, and fails without the fix.

**Cost.** Such an audit reads the arbiter's lists again.

**Attempts.** Reading only the history again was rejected, because its signatures and the ledger were checked against the
first copy.
