# KD45: nothing was certified after a restore without a record or L1

**Found by** a model that read the manual's caveats. A model that tested the restore reproduced it.

**Symptom.** The rollup nodes had started from snapshots. After `restore --no-bridge`, no root was certified.

**Cause.** The restored voters had no trusted root after the copied epochs.

**Fix.** A backup ends with the replica's last certificate, and a data directory has it in `confirmed-root.json`. The restore
adds it to the trusted history. It counts only if `--signer` or the voter's `signers` verify it, because the source may be
forged. The root of a snapshot ([cluster-2](cluster-2.md)) covers a snapshot after the backup.

**Test.** `TestRestoredVotersStartFromTheCertificateInTheBackup` and `TestUnsignedRootInABackupIsNotTrusted`, in
`internal/ops/backup`.

**Cost.** One record after the snapshot, which release 3 does not read. A backup and snapshots that are all of release 3
still need the manual entry.
