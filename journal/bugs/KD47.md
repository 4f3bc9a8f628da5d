# A key created on a stolen host kept its role

A model that read the manual found it.

- **Cause:** The draft revoked only the keys in local files.
- **Fix:** A compromised draft fails until `--revoke` or `--keep` names each unknown key in an affected role. An
  automatic revocation would let a faulty replica choose the keys.
- **Test:** `TestCompromisedDraftRequiresADecisionOnEachUnknownKey`.
- **Cost and limits:** This covers keys only, and no unrecorded certificate.
