# `l1 finalize` could not prove a withdrawal with an embedded trie node

A model that tested the connectors found it.

- **Symptom:** For a withdrawal whose trie key shares 32 bits with another, every run ended with "MerkleTrie: ran out of
  proof elements".
- **Cause:** `eth_getProof` omits a node that is shorter than a hash, because its parent embeds it. The portal needs
  every node as an element.
- **Fix:** `Proof.ListPortalNodes` walks the key's path and lists each node on it. That also covers embedded branches
  and extensions, and a node that already serves them.
- **Test:** `TestWithdrawalWithEmbeddedTrieNodesIsProven` proves four trie shapes at the real portal.
- **Cost and limits:** None. The proofs for the reference bridge are unchanged.
