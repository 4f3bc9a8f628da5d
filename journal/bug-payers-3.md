# A padded proof blocked a withdrawal at an outside payer

A model that tested payers found it. A stranger claimed with an empty node appended, and the OP Stack's verifier refused the
listed proof.

**Cause.** The check for padding takes any short substring of the parent for an embedded node.

**Fix.** The bridge submits only the nodes on the withdrawal's path.

**Test.** `TestListedProofHasNoPaddingOfTheClaim`.

**Cost and limits.** The state machine's check needs a rule version to change, so a stolen bridge or guardian key can still
list padding. The manual tells payers to ignore nodes off the path.
