# A repeated installer failed although it had done its job

- **Found.** A model that reran the case of operations-26 saw it. The case repeats the installer while the first run
  still waits for the replica, as after a dropped SSH connection.
- **Cause.** Both runs removed `.restart-pending` once the replica was ready, and the slower one exited with status 1.
- **Fix.** A missing marker is no error after the wait. A lock was rejected: the first run would hold it for five minutes
  while it waits for the repair that the second one brings.
- **Test.** `TestInstallerSucceedsIfARepetitionOverlapsItsWait`, which fails without the fix.
- **Cost.** None.
