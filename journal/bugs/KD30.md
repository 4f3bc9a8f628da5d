# The priority token was sent in clear text

A model that read the manual found it, and one that tested operations recorded the token with a proxy.

**Cause.** The token is part of the URL, and the rollup's port is plain HTTP.

**Fix.** The HTTP transport replaces the token with a ticket: the time, a nonce and their HMAC. A node accepts a ticket once,
within 2 minutes of its time. It still accepts the token itself, which earlier releases send. Each response has the node's
time, from which the client dates its tickets, so the clocks need not agree. No response makes a client send the token.
A node of the second release refuses a ticket, and gets the request again as a public one.

**Failed attempts.** The first version used the client's own time, and could not call the second release. The next sent the token
to a node without the time header, so anyone who changed one answer got it. It also left the token in the `Referer` header
after a redirect.

**Tests.** Those of `internal/wire/priority`. Five of them fail without the transport. `TestRedirectDoesNotRevealTheToken` and
`TestServerOfAnEarlierReleaseIsUsedWithoutTheToken` also fail with the second version.

**Cost.** A new service has no priority at a node of an earlier release. The documented upgrade restarts the rollup nodes first.
The first request after a clock's jump has none either. A recorded ticket is good for one request at each other node.

**What remained.** Answers were not authenticated. A MAC or TLS under the token would make a wrong token an outage, but it is promised to
count as public, which lets the hosts change it in turn. A fallback for that case would void the check. [rollup-tls.md](../rollup-tls.md)
has the fix.
