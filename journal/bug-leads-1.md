# A second divergence deleted the files of the first

**Found.** A model that tested the system noted it as a lead, and a Go test reproduced it.
`diverged/` can be the only copy of acknowledged writes, and the manual says that it stays until it is deleted.

**Cause.** `keepDivergedGeneration` removed the directory to reuse its name.

**Fix.** It takes the first free name of `diverged`, `diverged-2` and so on, and syncs the rename.

**Test.** `TestInstallKeepsEveryDivergedGeneration` fails without the fix.

**Cost and limits.** Each divergence keeps one state on disk. From reading, untested: a crash between the manifest's
update and the rename leaves the files under their `generation-` name, which is later deleted as unused.
