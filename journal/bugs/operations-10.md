# `--remove` stopped a running instance

A model that tested the operator's tools found it.

- **Cause:** It renamed the directory at once.
- **Fix:** A locked directory stays until a later change.
- **Test:** `TestRemovalLeavesARunningInstanceInPlace`.
- **Cost and limits:** None known.
