# A restore made a revoked key valid again

A model that read the documents listed it, and a model that tested the restore reproduced it. After a restore without
the revocation's file and without a record, the revoked executor had its role again.

**Cause.** Only the bridges kept the governance history outside the cluster, and an OP Stack deployment has none.

**Fix.** `governance submit` and `apply` save the verified history in the deployment's `operator-record.json`, which the
restore merges like a bridge's record. It refuses to run without that directory, to omit a signed action that lies in
it, or to default to a voter that it has retired. Each refusal names its remedy.

**Test.** `TestRestoreKeepsWhatTheOperatorHasRecorded`, `TestRestoreRefusesToOmitASignedFileOrToReviveARetiredVoter` and
`TestDrillRestoreFromBeforeARevocation`.

**Cost.** A new file on the workstation. An action that was submitted elsewhere, and that no later command, record or
file shows, is still lost: `submit` and the report say so.
