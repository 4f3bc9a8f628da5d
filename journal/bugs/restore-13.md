# A backup from before an upgrade refused an action of rule version 3

A model that tested the restore found it. The restore answered "upgrade every replica first" for a file with `--spent`,
and so for every later revocation.

**Cause.** A file raised the rule version to at most 2.

**Fix.** The restore raises it to the version that the actions require.

**Test.** `TestRestoreRaisesTheRuleVersionThatAFileRequires`.

**Cost.** None.
