# A padded proof blocked a withdrawal at an outside payer

A model that tested payers found it. A stranger claimed with an empty node appended, and the OP Stack's verifier refused the
listed proof.

**Cause.** The check for padding takes any short substring of the parent for an embedded node.

**Fix.** The bridge submits only the nodes on the withdrawal's path. That left a stolen bridge or guardian key able to list
padding, so the replicas now also serve only those nodes. The list's hash chain excludes proofs, so no rule changes, and earlier
releases are covered too. A rejection in rule version 4 would have refused the proofs that a guardian adds after a restore.

**Tests.** `TestListedProofHasNoPaddingOfTheClaim` and `TestListedProofHasNoPadding`, which each fail without their half.

**Cost.** A page of releases hashes its proofs once, at most about 256 KiB.
