# Commands did not retry their first connection

A model that tested the clients found it.

**Symptom.** With `--timeout 30s`, a command failed after 0.04 s while its only replica restarted.

**Cause.** `probeEndpoints` made one attempt per endpoint, and an end-to-end test required that.

**Fix.** It retries until the timeout, and still names each replica's error. A wrong genesis or an untrusted certificate
fails at once.

**Test.** `TestCommandRetriesItsFirstConnection`.

**Cost.** A command to a stopped cluster takes its whole `--timeout` to fail.
