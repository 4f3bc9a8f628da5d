# restore-7: `audit` passed while no root had a certificate

**Found by** a model that tested the restore.

**Symptom.** With voters that signed nothing, `audit --strict` exited with status 0. So did an audit without a rollup URL
after a wrong root.

**Cause.** Both were only listed as unverified.

**Fix.** Both make the audit incomplete, with status 1. `--no-rollup` still omits the comparison. A missing certificate is no
`VIOLATION`, because the recovery from a wrong root denies the epoch in the first such line.

**Test.** `TestAuditFailsWhileAResolvedRootHasNoCertificate` and `TestNodeOpensReleasedDataDirectories`, in `e2e`.

**Cost.** A script that audits with only `--rpc-url` needs `--rollup-url` or `--no-rollup`.
