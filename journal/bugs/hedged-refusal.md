# The refusal of a repeated L1 request replaced a slow answer

**Found by** a model that read the L1 client. A test confirmed it: a node that needs over 4 s for a request, and refuses a concurrent
copy with HTTP 503, never got its answer through.

**Cause.** The first HTTP response of any copy won, whatever its status.

**Fix.** A refusal counts only once every copy has failed. The first fix covered only error statuses, and missed a rate limit error with
HTTP 200 and a connection that the node closes or resets. A connection attempt that is refused or times out still ends the request at once.

**Test.** `TestRefusalOfARepeatedRequestDoesNotReplaceASlowAnswer`. `TestRefusedConnectionEndsAnUnansweredRequest` guards the dead node.

**Cost.** If the first copy is lost and the later ones are refused, the caller gets its timeout instead of the refusal. That includes a
dead node behind a proxy that keeps the first connection open and resets the others, which a client can't distinguish from a slow node.
