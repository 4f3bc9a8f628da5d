# A backward clock step made a recovery delete the diverged state

**Found.** A model that tested the system noted it as a lead, and a Go test reproduced it. If the wall clock at a
divergence was before the time of the last recovery, the replica kept no `diverged/`, which can be the only copy of
acknowledged writes.

**Cause.** `Directory.Install` compared two wall-clock times that the manifest holds for monitoring.

**Fix.** The manifest update that records a divergence also names its generation, which is renamed once it has been
replaced. The times decide only for a manifest without that name, as an earlier release writes it.

**Test.** `TestDivergedStateIsKeptAfterABackwardClockStep` fails without the fix.
`TestInstallKeepsEveryDivergedGeneration` now marks its generations by name, and has the same assertions.

**Cost.** None. The manifest already had the field.
