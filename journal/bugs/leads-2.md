# `ARBITER_CONFIG` made `bridge resume --keystore` clear a halt

**Found.** A model that tested the system noted it as a lead, and a Go test reproduced it.
With the variable set, the command loaded a bridge's configuration and did not end the pause.

**Cause.** Any value of `config` selected the action, also one from the environment.

**Fix.** If both flags are set, the one whose value is not from its variable selects the action. Otherwise the command
fails and does nothing. Always preferring `--keystore` would have caused the same bug with `ARBITER_KEYSTORE`.

**Test.** `TestBridgeResumePrefersAFlagToAnEnvironmentVariable` fails without the fix.

**Cost and limits.** Both flags together are an error. With both variables set, so is a flag that repeats its variable.
