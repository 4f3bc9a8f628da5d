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
  neither.

## The public API's certificate

- **Cause:** A client would have to ask the impostor for the cluster's list. Refusing equal names in `--replace-host`
  would break a promise.
- **Fix:** `init --compromised` appends the host's name to every `ca.crt`, as a PEM block that other readers skip. A new
  `rpc.crt` has the number of its host's revocations in its subject, and a client refuses a lower one. Serial numbers
  would miss the certificates that a renewal has overwritten, and the existing authorities may sign no standard list.
- **Test:** `TestClientsRefuseEveryPublicCertificateOfACompromisedHost`.
- **Cost and limits:** Every service restarts for the new file. Browsers, `curl`, earlier releases and a program with its
  own `tls.Config` still accept the stolen certificate.
