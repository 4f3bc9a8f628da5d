# A restore hung on a full disk

A model that tested the restore found it. With a full disk at `--output`, the command printed nothing and did not exit.

**Cause.** It used a replica's storage, whose writes wait for space.

**Fix.** The command, and `init`, stop that waiting for each directory that they open.

**Test.** `TestBootstrapReportsAFullDisk`.

**Cost.** None.
