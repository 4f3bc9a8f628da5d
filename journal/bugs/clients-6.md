# A lagging follower rejected a valid chain of proposals

A model that tested the clients found it.

**Symptom.** The third of three ordered proposals got the final rejection `invalid_parent`.

**Cause.** The second was deferred because its seal had not been applied. It was then neither in the state nor in flight
when the third passed its read barrier.

**Fix.** Each connection indexes its waiting proposals and seals, and a rejected successor is checked again once its
predecessor is in flight or has failed. The index is per connection, so another client's copy cannot delay a chain.

**Test.** `TestChainFollowsDeferredProposal`.

**Cost.** None for a submission that is admitted at once.
