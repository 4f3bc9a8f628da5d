# The priority token was sent in clear text

A model that read the manual found it, and one that tested operations recorded the token with a proxy.

**Cause.** The token is part of the URL, and the rollup's port is plain HTTP.

**Fix.** The HTTP transport replaces the token with a ticket: the time, a nonce and their HMAC. A node accepts a ticket once,
within 2 minutes of its time. It still accepts the token itself, which earlier releases send. Each response has the node's
time, from which the client dates its tickets, so the clocks need not agree. A node that has never sent that header gets the token.

**Failed attempt.** The first version always sent a ticket with the client's own time. A node of the second release would have
refused every request, and one of the third, or one with another clock, would have given it no priority.

**Rejected.** TLS with a key derived from the token would also authenticate the answers. But nodes of an earlier release, and
those with the former token, must stay usable, and a fallback for them would void that.

**Tests.** Those of `internal/wire/priority`.

**Cost and limits.** The first request to an earlier release, or after a clock's jump, has no priority. A recorded ticket
is also good for one request at each other node. Answers remain unauthenticated on plain HTTP, so an attacker who can change the
first answer to a process can pose as an earlier release, and get the token.
