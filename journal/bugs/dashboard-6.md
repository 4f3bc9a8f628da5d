# A countdown lagged while the bridge was frozen

A model that tested the dashboard in a browser found it.

**Symptom.** It was 4 to 7 s behind, and not marked.

**Cause.** Each load waited for the bridge's timeout, and was stamped at its end.

**Fix.** A load is stamped at its start, and skips a bridge that the last poll found silent.

**Test.** `TestCountdownStaysCurrentWhileTheBridgeIsFrozen`.

**Cost.** A result that takes over a second to load is gray part of the time.
