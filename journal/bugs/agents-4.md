# A restart made a used connection credential valid again

A model that tested the agents and clients found it.

**Symptom.** After a replica's restart, a replayed credential gave one more handshake its signer's priority. It authenticated nothing.

**Cause.** The used credentials are only in memory. So are the used priority tickets of the gateway.

**Fix.** A server counts a credential or ticket whose time precedes the second of its own start as used.

**Tests.** `TestRestartDoesNotRenewAUsedCredential` and `TestRestartDoesNotRenewAUsedTicket` fail without the fix.

**Cost.** If a client's clock is D behind a replica's, its handshakes there are anonymous until D after that replica's start.
That matters only during a flood. Tickets use the server's clock, which each response reports.

**Still open.** A used credential whose time is not before the start works once more: its signer's clock is ahead by more than
the time from its use to the new start, or both are in the same second. The same holds for tickets. Refusing all that an earlier
process could have accepted would leave every agent without priority for ten minutes after each start, which is worse. Only
a synced record on disk can tell the two apart, and it would put a write before the handshakes that a flood multiplies.
`TestRestartDoesNotRenewAUsedCredentialWithAFutureTime` is the expected failure.
