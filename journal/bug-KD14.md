# KD14: no monitor can pause a portal whose guardian is no `PortalGuardian`

**Found by** a model that read the manual. It is open.

**Cause.** The stock portal lets only its guardian pause. Each monitor reports the lack of that right as not ready.

**Considered.** A refusal in `l1 deploy` would exclude every chain with a multisignature guardian. Letting monitors void a game needs
another relay contract, and a vault is bound to its relay for good.

**Test.** `TestMonitorPausesAPortalWhoseGuardianIsNoPortalGuardian` is expected to fail.
