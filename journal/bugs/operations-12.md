# `certificate list` had a random order

A model that tested the operator's tools found it.

- **Symptom:** After `renew`, the new certificate came first for 4 of 11 holders.
- **Cause:** It sorted by expiry, which is the authority's for all.
- **Fix:** Each file in `issued` starts with its position. Earlier releases read such files too.
- **Test:** `TestIssuedCertificatesAreListedOldestFirst`.
- **Cost and limits:** An earlier release's files come first, by their modification times, which a copy can lose.
  `audit` names the earlier certificates in any case.
