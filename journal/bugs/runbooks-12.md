# runbooks-12: `init --upgrade` deleted the operator's trusted entries

**Found by** a model that tested the runbooks.

**Symptom.** A root that the operator had added to each voter's `trusted-history.json` was gone after the upgrade.

**Cause.** The deployment's file overwrote each instance's.

**Fix.** An instance keeps its own roots and releases. A conflicting root or an unreadable file is an error. Entries do not
spread to other instances, because a file may have been copied back from a stolen host.

**Test.** `TestUpgradeKeepsTheOperatorsTrustedEntries`, in `internal/ops/deployment`.

**Cost.** A wrong root or release must be removed from each instance's file.
