# KD20: a voter without `rollup_urls` certified a wrong root

**Found by** a model that read the manual's caveats. A model that tested the upgrade reproduced it.

**Symptom.** After an upgrade of the binary without `init --upgrade`, a wrong root resolved and got a certificate.

**Cause.** The absence of a rollup node disabled the root check, for roots and for transitions.

**Fix.** Such a voter signs no root but the genesis, and its status names the remedy. It still starts, votes and serves the
others' certificates, because a refusal to start would take the majority from a rolling upgrade. [KD22](KD22.md) makes the
remedy work when nothing is certified.

Benchmarks without a rollup, the wrong-root drill and the thief of the faulty-host run relied on the old behaviour. They now
set `unsafe_skip_root_check`, which `init` never writes and which raises the same alert. A mock rollup node that echoes the
resolved roots was the alternative. It would put a request after each resolution, where real voters read at the seal, and so
change what the benchmarks measure.

**Test.** `TestVotersWithoutARollupNodeSignNothing`, in `internal/node/replica`. `TestDataOfTheFirstReleaseOpensInEveryService`
relied on unchecked signatures, and now gives its voters `rollup_urls` and `signers`.

**Cost.** A deployment in which a majority of the voters lacks `rollup_urls` certifies nothing until it is set.
