# The refusal of a repeated L1 request replaced a slow answer

**Found by** a model that read the L1 client. A test confirmed it: a node that needs over 4 s for a request, and refuses a concurrent
copy with HTTP 503, never got its answer through.

**Cause.** The first HTTP response of any copy won, whatever its status.

**Fix.** An error status counts only once every copy has received one. A failed connection still ends the request at once.

**Test.** `TestRefusalOfARepeatedRequestDoesNotReplaceASlowAnswer`.

**Cost.** If the first copy is lost and the later ones are refused, the caller gets its timeout instead of the refusal.
