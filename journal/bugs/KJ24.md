# A flood of credentials made a used one valid again

**Found.** A model that reviewed the load limits found it by reading. It was reproduced in a unit test only.

**Cause.** The used connection credentials were in one LRU cache. A bonded identity could flush it with its own, and then
replay a captured credential for that signer's handshake priority.

**Fix.** An eviction records the credential's time for its signer, and that signer's credentials up to this time count
as used. The record is deleted once they have expired.

**Test.** `TestFloodOfCredentialsDoesNotRenewAUsedOne` fails without the fix.

**Cost.** One map entry for each bonded identity that has connected lately. If two hosts share a key, and a flood flushes
the cache faster than their clocks differ, the slower one's handshakes have no priority.
