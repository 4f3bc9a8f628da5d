# A proxy redirected a bond payout

A model that read the documents found it, and one that tested operations reproduced it.

**Symptom.** A bridge with an `http` URL credited a payout to the recipient that a proxy had substituted.

**Cause.** Payouts and pauses have no certificate, and the configuration accepted any URL.

**Fix.** A bridge, and `bridge import --from-network`, refuse a URL without TLS unless its host is loopback. `init`
writes `http` only for loopback. Whoever can intercept that controls the host, and a replica itself can forge a payout
(KJ1). The original case puts its proxy on loopback, so it cannot show the fix.

**Test.** `TestValidateRequiresTLSBeyondLoopback`.

**Cost.** A bridge whose operator wrote a remote `http` URL does not start until it is `https`.
