# The priority token was sent in clear text

A model that read the manual found it, and one that tested operations recorded the token with a proxy.

**Cause.** The token is part of the URL, and the rollup's port is plain HTTP.

**Fix.** The HTTP transport replaces the token with a ticket: the time, a nonce and their HMAC. A node accepts a ticket once,
within 2 minutes of its time. It still accepts the token itself, which earlier releases send.

**Rejected.** TLS with a key derived from the token would also authenticate the answers. But nodes of an earlier release, and
those with the former token, must stay usable, and a fallback for them would void that.

**Tests.** `TestRequestProvesTheTokenWithoutSendingIt` and `TestVerifierRefusesExpiredAndForeignTickets`.

**Cost and limits.** A new service has no priority at a node of an earlier release, or with a wrong clock. A recorded ticket
is also good for one request at each other node. Answers remain unauthenticated on plain HTTP.
