# A wrong root could not be denied

A model that tested withdrawals found it. `bridge deny --epoch` timed out.

**Cause.** It read the root with its certificate, which a wrong root lacks.

**Fix.** It reads the epoch's description instead.

**Test.** `TestUncertifiedFirstRootIsDeniedAndTheSuccessorWaitsForItsImport`.

**Cost and limits.** None. `--root` only guards against a mistyped epoch.
