# A restore refused a record that several earlier sets of signers had certified

**Found by** a model that fixed [drills-keys](drills-keys.md), by reading. A test then showed `invalid root certificate` for a genuine record.

**Cause.** Each root after the source needed a certificate of the source's voters, the new members or the one set of `--signer`. Their
union has a larger majority, so it did not help.

**Fix.** A claim ID commits to its ancestors. A root needs no certificate of its own if checkpoints link it to both its parent and the next
root, so a bridge's record needs only the signers of its last root.

**Rejected.** Trusting every set that the governors have approved would also trust retired keys that the operator has not named.

**Test.** `TestLastCertificateOfARecordCoversTheRootsOfEveryEarlierSignerSet`.

**Limits.** Roots without checkpoints still need one of the three sets.
