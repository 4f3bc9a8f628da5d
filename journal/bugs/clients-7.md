# Lines of a body counted as header fields

A model that tested the clients found it.

**Symptom.** Behind nginx, an invalid body failed the next request on the pooled connection. A batch whose chunks began
with colons got no response.

**Cause.** `headerlimit` counted lines without knowing where a message ends.

**Fix.** It follows `Content-Length` and chunks, and skips bodies. Resetting the count in the handler would not do:
net/http reads ahead, so pipelined headers and trailers would evade the limit.

**Test.** `TestFieldsAreCountedPerHeader`.

**Cost.** A request with both `Content-Length` and `Transfer-Encoding` is refused, as RFC 9112 permits.
