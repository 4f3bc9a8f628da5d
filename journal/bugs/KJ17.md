# KJ17, KD21: the first trusted history took a forged state on trust

**Found by** a model that reviewed what one faulty host can do. No fork was run for it.

**Cause.** `init --upgrade` checked no link between the roots of a first file. It also took unsigned deposits without
`--deposit-total` whenever it updated a setting and found no file, which is also true after the third release has run without
one. A given `--deposit-total` was then ignored.

**Fix.** A first file's pairs of roots are compared with a majority of the rollup nodes, as far as those retain them. Deposits
go unconfirmed only if the voters' files are still those of the second release, and no total is given.

**Tests.** `TestFirstTrustedHistorySkipsOnlyPrunedLinks` and `TestFirstTrustedHistoryAfterTheThirdReleaseNeedsTheDepositTotal`.

**Cost.** A deployment with roots that lack checkpoints needs its rollup nodes for the first run.

**Remains.** A pruned pair has no evidence left, and refusing it would leave a cluster that the second release has restored
without an upgrade. The first run on that release's files takes the deposits that its bridge would pay anyway.
`TestFirstTrustedHistoryLinksNoPrunedRootsOfTwoForks` is expected to fail for the pair.
