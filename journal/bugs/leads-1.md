# A second divergence deleted the files of the first

**Found.** A model that tested the system noted it as a lead, and a Go test reproduced it.
`diverged/` can be the only copy of acknowledged writes, and the manual says that it stays until it is deleted.

**Cause.** `keepDivergedGeneration` removed the directory to reuse its name.

**Fix.** It takes the first free name of `diverged`, `diverged-2` and so on, and syncs the rename. A crash before the
rename also left the files to be deleted as unused, so the manifest now names them, and the next start renames them.

**Test.** `TestInstallKeepsEveryDivergedGeneration` and `TestDivergedGenerationSurvivesAnInterruptedInstall` fail without
the fix.

**Cost and limits.** Each divergence keeps one state on disk. The manifest has a new field, which earlier releases
ignore.
