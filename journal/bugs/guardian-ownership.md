# The manual's handover left `PortalGuardian` with the old key

**Found by** a model that read the contracts while it tested the connectors. It was confirmed by reading only.

**Cause.** `PortalGuardian` is `Ownable2Step`, and the manual named only `transferOwnership`. The old key could still unpause.

**Fix.** The manual adds `acceptOwnership`. The contract is correct and unchanged, so there is no new test.
