# A restart undid an acknowledged change of the voters

**Found.** A model that tested the cluster found it. After a removal and a restart of an idle cluster, the remaining
voters waited for the removed one.

**Cause.** A change takes effect when it is applied, but the commit index reaches the disk only with the next entry, and
the state every 30 s.

**Fix.** The leader appends an empty entry after each change. `CommitMemberChange` answers only after a further entry
has committed.

**Test.** `TestRemovalOfAVoterSurvivesARestart` fails without the entries. The original case, its variant with two
voters and its control pass.

**Cost.** Two empty entries for each change.

**Attempts and limits.** A member that removes itself can propose nothing more, so it answers without waiting for the
further entry.
