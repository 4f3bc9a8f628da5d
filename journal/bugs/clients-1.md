# A verifier with the old signers never got one root

A model that tested the clients found it.

**Symptom.** After a voter's replacement, one epoch kept a certificate without a majority of the old signers.

**Cause.** The API cached the encoded certificate after 300 ms, and never added a later signature.

**Fix.** The feed records the cached certificates that lack a majority which the voters could still form, and certifies them
again every second. Leaving them uncached would have delayed every read by 300 ms while an old voter cannot sign.

**Test.** `TestCachedCertificateGainsALateSignature`.

**Cost.** While such a voter is down, each replica encodes the affected roots again every second.
