# A bare "limit exceeded" blocked the pause

A model that reviewed the code found it, and one that tested the connectors reproduced it.

- **Symptom:** Behind a provider that allows 5 requests a second and refuses with status 200 and that text, no pause
  arrived in 45 s.
- **Cause:** Only refusals that name a rate were repeated, because providers give the same code to a log query that is
  too large.
- **Fix:** Code -32005 and that text count as a rate limit for every request but `eth_getLogs`.
- **Test:** The case "limit exceeded" of `TestPauseIsSentThroughARateLimit`.
- **Cost and limits:** A request that is always refused with that code fails after 1.2 s.
