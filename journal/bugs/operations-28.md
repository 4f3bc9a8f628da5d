# ArbiterNoSequencer was silent with every rollup node down

A model that tested the operator's tools found it.

**Cause.** The sum of no series is no value, and not zero.

**Fix.** The rule fires if no node reports 1 while the rollup's job has a target. The other aggregating rules describe a running
service, and `ArbiterServiceDown` covers its absence.

**Test.** A case in `alerts_test.yml`, which fails with the old rule. **Cost.** None.
