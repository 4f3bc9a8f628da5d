# KJ1, KD1: two bridges paid two certified forks

**Found by** a model that reviewed a faulty host, with a modified replica.

**Cause.** A stolen voter gets one fork certified with each honest voter, and bridges shared nothing.

**Fix.** Each bridge reads the last common root of every bridge in `peer_urls` five times a second, and halts on a valid certificate for
another claim. A peer without such a certificate can't halt it. `init` writes the key.

**Tests.** `TestBridgesOfTwoCertifiedForksHalt` and `TestPeerWithoutAValidCertificateHaltsNoBridge`.

**Remains.** A thief who also keeps the bridges apart for a whole hold. Neither can tell that from a dead host, and waiting would let one
dead host freeze withdrawals. `TestDisconnectedBridgesOfTwoCertifiedForksPayAWithdrawalOnce` is expected to fail.
