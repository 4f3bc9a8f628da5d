# A vanguard extended a wrong root

It was known from reading, and a model that tested the tournament reproduced it.

**Symptom.** A proposer whose node had pruned the resolved epoch endorsed a child of a wrong root.

**Cause.** A pruned parent counted as a matching one, in the tracker and in `arbiter propose`.

**Fix.** Both now need the root from a majority of the nodes, or its certificate. The limit of 250 ms on comparing older
roots stays: a claim on a confirmed parent is correct, so it risks no bond, and waiting would leave the epoch undefended.

**Test.** `TestPrunedParentWithoutACertificateIsNotExtended`.

**Cost.** An agent that starts on a pruned root waits for its certificate. A prover can still oppose a rival with receipts.
