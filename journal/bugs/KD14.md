# KD14: no monitor can pause a portal whose guardian is no `PortalGuardian`

**Found by** a model that read the manual. It is fixed for a guardian Safe, which is what a stock chain has.

**Cause.** The stock portal lets only its guardian pause, and the monitors knew only one kind of guardian.

**Fix.** A monitor pauses as the deputy of one of the Safe's `DeputyPauseModule`s. [portal-pause.md](../portal-pause.md) has the options.
A guardian that is a plain account can't delegate, so there only its own key pauses.

**Test.** `TestMonitorPausesThroughADeputyPauseModule`, against a test double of the module.
