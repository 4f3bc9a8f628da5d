# signers-1: a restored dispute never settles once its epoch is pruned

**Found by** a model that tested the fix of [restore-3](bug-restore-3.md). It is open, and no fix was implemented.

**Cause.** The rollup nodes keep a pruned epoch's checkpoints, but not its witnesses, so nobody can prove the wrong claim's fault.

**Considered.** Dropping the source's pending claims loses acknowledged submissions, and the attacker can propose again. A refusal leaves
no way to restore. The fix needs a certificate for the lost epochs: rollup nodes could keep the last one, and the restore could link it
through their checkpoints, as it does with a bridge's record. A restore with such a record is not affected.

**Test.** `reproductions/signers_restored_dispute_never_settles.py` is expected to fail.
