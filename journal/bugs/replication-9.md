# `member remove` revoked no certificate

A model that tested replication found it.

- **Symptom:** It exited with status 0, and the removed replica downloaded the state.
- **Cause:** A voter knows only the certificate that its process has seen last.
- **Fix:** The command also revokes each certificate of that replica in the deployment's directory. The voter reports
  whether it has revoked one, and the command fails if neither did.
- **Test:** `TestRemovalOfAVoterNeedsTheGovernorsAndRespectsPinnedSigners`,
  `TestNonVotingReplicaServesClientsAndDelaysNoVoter`.
- **Cost and limits:** The failure follows the removal, which is urgent. Without the directory, earlier certificates
  stay valid.
