# A damaged arbiter.json ended a process at every start

Models that tested withdrawals and histories found it, as a part of [withdrawals-6](withdrawals-6.md).

**Cause.** The file pins a directory to a service and a genesis, and any other content was an error.

**Fix.** A rollup node rewrites it if its input log, which has a checksum, belongs to the configured chain. A bridge does
so if `watermark.json`, which has the new field `genesisHash`, names the configured genesis. Provers and
monitors had the same defect, and treat an undecodable file like a missing one. A changed digit still decodes, so the file now has
a `checksum`, which earlier releases ignore. A prover or monitor rewrites a file whose checksum is that of its own pin. In a file
without one it accepts a genesis hash of which most bytes match. Another deployment's directory passes neither check.

**Tests.** `TestNodeRepairsADamagedPin`, `TestBridgeRepairsADamagedPin`, `TestRecomputableDirectoryRepairsADamagedPin` and
`TestRecomputableDirectoryRefusesAnotherPin`.

**Limits.** Rollup nodes and bridges still refuse damage that reads as a later format version, a rollup directory without a log, and a
bridge's that this release has never opened.
