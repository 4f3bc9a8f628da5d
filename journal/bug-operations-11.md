# Clients accepted a server's revoked certificate

A model that tested the operator's tools found it.

- **Symptom:** A prover got proofs from revoked executors. `certificate revoke` reported success for an `rpc.crt`, which
  every client still accepted.
- **Cause:** Only servers and the consensus links checked the list. The rollup nodes' other calls and the operator's
  commands had the same gap.
- **Fix:** `transport.DialWithRevocations` checks each read and write of provers and rollup nodes. Commands use the
  operator's record, and `apply` the cluster's list. `revoke` refuses a certificate without a role or from another
  authority, and warns of an unknown serial number.
- **Test:** `TestClientRefusesARevokedExecutor`, `TestClientConfigRefusesARevokedServer`,
  `TestRevocationWithoutEffectIsRefused`.
- **Cost and limits:** A prover takes the list from one replica, as it does the executors' addresses, and stores
  neither. A stolen `rpc.crt` stays valid for its host name: a client would have to ask the impostor for the list, and
  browsers read none. Refusing equal names in `--replace-host` would break a promise.
