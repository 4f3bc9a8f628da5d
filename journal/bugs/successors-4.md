# successors-4: an import converted an old bridge's data directory

**Found by** a model that tested successor deployments. After `bridge import --from-network` had read the directory of a bridge of the second
release, that bridge refused its format, and paid no more bonds.

**Cause.** The import needs the record in the current format, so it opened the directory for writes, which migrates it.

**Fix.** With `--from-network` it locks the directory, and migrates a temporary copy. `--from-bridge` alone still converts in place: its bridge
belongs to the importing deployment or has rule version 1, and need not run with its earlier release again.

**Test.** `TestImportDoesNotMigrateTheDirectoryOfAnEarlierDeploymentsBridge`.

**Cost.** Space in `TMPDIR` for one data directory.
