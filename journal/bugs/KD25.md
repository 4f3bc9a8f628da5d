# A rollback that only a non-voting replica had seen was only logged

**Found.** A model that reviewed a faulty host's powers made this trade, and another listed it as a loss. A test with a
voter whose boot count is reverted shows it: the voter logs the report and goes on.

**Cause.** A non-voting replica faces the public. If voters believed its reports, its key would suffice to make them all
suspect.

**Fix.** A voter adds a MAC of its boot and applied position to each answer to a non-voting replica's ping, keyed with
its own TLS key. That replica stores the latest one and returns it in the handshake. The voter verifies it and compares
it with its own start, so it believes only itself. A restart now also asks the non-voting replicas.

**Test.** `TestNonVoterProvesARollback` fails without the fix. `TestNonVoterCannotForgeEvidenceOfARollback` covers a
false report with genuine and with altered evidence.

**Cost.** A restart beside a silent non-voting replica takes up to 800 ms longer. The peer protocol and the manifest have
new optional fields.

**Attempts and limits.** Evidence is up to one ping old, and a new TLS key invalidates it. A report without valid
evidence is still only logged.
