# KD51: an edit of `governors` blocked every change of the signers

**Found by** a model that read the manual's caveats. It was reproduced in a unit test only.

**Cause.** In a deployment of the first release, a voter compared governance action 1 with its configuration at every request.
An operator who updated or removed the keys after replacing the governors made that voter refuse all approvals.

**Fix.** `seen-governance.json` already pins the actions that have passed the comparison. A history that starts with them needs
no other.

**Rejected.** Refusing to start with an edited configuration would stop a cluster that can still settle.

**Test.** `TestVoterKeepsItsFirstGovernorsAfterAnEditOfItsConfiguration`.

**Limits.** A new data directory has no pin, and only the configuration can vouch for a history. Such a voter refuses with an
error that names both keys, until they are set back.
`TestVoterWithoutAPinKeepsItsFirstGovernorsAfterAnEditOfItsConfiguration` is the expected failure.
