# A rolled-back cluster erased revoked certificates from a bridge's record

A model that tested the fix of [repairs-1](repairs-1.md) found it. After a rollback of every replica and one governance action, a
restore with the bridge's record kept none of three revocations. The third release kept them.

**Cause.** That fix let rules with more actions replace the whole record.

**Fix.** A revocation is permanent, so the record keeps the union of the revoked certificates.

**Test.** `TestLowerConfigVersionOnlyAddsToTheRecordedRules`.

**Cost.** A faulty replica's false revocation stays in the record, as it does in executors and rollup nodes.
