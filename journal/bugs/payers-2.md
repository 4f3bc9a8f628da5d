# One pruned and one dead node blinded a monitor

A model that tested the payers found it.

**Symptom.** A monitor stayed at an old epoch and missed a later wrong root. A restarted one paused the portal over a correct
old game.

**Cause.** With one node pruned and one down, an epoch has no majority and does not count as pruned. The cursor never passed
it, and its game became overdue.

**Fix.** While the cursor is blocked, another check compares the later epochs, newest first. A game that equals the resolved
root is accepted if the nodes that confirm it and those that have pruned it form a majority. A lying node gains nothing,
because it could already report the epoch as pruned.

**Test.** `TestUndecidableEpochHidesNoLaterWrongRoot` and `TestGameIsDecidedWithoutAMajorityIfItIsRecordedOrPartlyPruned`.

**Cost.** A second query for each game. The monitor stays unready until a majority decides the old epoch.
