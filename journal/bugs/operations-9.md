# `--add-node` made correct roots fail verification

A model that tested the operator's tools found it.

- **Cause:** The new signer was pinned before it voted.
- **Fix:** A signer that would raise the majority is `unpinned` in the manifest until `apply` succeeds.
- **Test:** `TestNewSignerRaisesNoMajorityBeforeItVotes`.
- **Cost and limits:** `apply` writes configuration files.
