# An upgraded deployment accepted roots without checkpoints

A model that tested the restore found it. A payer's JSON record without checkpoints was accepted without
`--trust-unlinked-roots`, although the source had rule version 3.

**Cause.** The check read the rule version of the record and of the genesis, but not of the source.

**Fix.** It reads that of the restored state.

**Test.** `TestSourceOfRuleVersion3RequiresLinkedRoots`.

**Cost.** Such a restore now needs the flag, as documented.
