# history-1: a healthy majority certified nothing after a host returned

**Found by** a model that checked a record of clients' requests.

**Symptom.** One host returned after a long outage while another voter was down. Epochs resolved, and none was certified.

**Cause.** The returning rollup node installed a snapshot, so its voter needed an earlier certificate. It rebuilt
certificates from each live voter's own signature, and one signature is no majority.

**Fix.** Each voter saves its last whole certificate in `confirmed-root.json`, and returns it for a `SignRoots` request
without keys. A voter that is behind asks every member, and verifies the answer against its configured `signers`. Release 3
answers that request with an empty list. The last certificate alone can precede the snapshot, if a signer's push was lost, so
the voter also uses the snapshot's own root: see [cluster-2](cluster-2.md).

**Test.** `TestReturningVoterContinuesFromTheSavedCertificateOfOnePeer`, in `internal/node/replica`.

**Cost.** One more field in the file. A voter that is behind sends each member and its rollup node four more requests a
second.
