# A window of more than 256 epochs halted the rollup

A model that tested other projects' reported bugs found it. With 336 epochs a window, 26 of 133 payments were refused.

**Cause.** Production paused at `retained_epochs` unresolved epochs, whatever the window.

**Fix.** The limit is at least the epochs of two windows, and with vanguards those of 1.5 fallback windows. With the defaults
that is 252, so their bound on disk use stays. The node computes it, because a value from
`init` would miss existing deployments and governed changes. The case then refused 0 of 134.

**Wrong guess.** The first version always counted the fallback window, which has a long default even without vanguards.

**Test.** `TestProductionContinuesThroughAWindowOfMoreThanTheRetainedEpochs`.
It fails if the limit is `retained_epochs`.

**Cost and limits.** Such a window needs more disk space. After the governors shorten it, production can pause until the
claims with the former deadlines have resolved.
