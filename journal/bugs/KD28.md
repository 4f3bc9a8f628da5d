# KD28: no bond leaves the vault without a majority of its signers' keys

**Found by** a model that read the manual. It is open.

**Cause.** The vault pays only against a certificate, and only the current signers can appoint others.

**Considered.** Any other way out needs another vault contract. A recovery key would let one stolen key take every bond. A refund of the
deposits after a timeout would also return forfeited bonds, because the vault does not know the ledger.

**Test.** `TestVaultPaysABondAfterTheLossOfMostSignersKeys` is expected to fail.
