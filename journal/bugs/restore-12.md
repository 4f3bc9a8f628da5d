# restore-12: a record that was copied over an earlier copy was read as the earlier one

**Found by** a model that tested the restore.

**Symptom.** The manual copied a bridge's directory with `rsync -a`. If the target still had the copy of a drill, and the
bridge had since started empty, `arbiter restore` exited 0 and undid an executed bond withdrawal.

**Cause.** Pebble follows the manifest marker with the highest number, which was the earlier copy's.

**Options.** Refusing a directory with several markers misses two copies with equal numbers, and refuses an intact record
after a crash, because Pebble creates the new marker before it deletes the old one.

**Fix.** The watermark of [restore-9](restore-9.md) has a fixed name, so the newer copy replaces it, and the earlier
record is below it. The manual's command also has `--delete`.

**Test.** `TestRecordCopiedOverAnEarlierCopyIsRefused`, in `internal/bridge`.

**Cost.** None beyond that of restore-9.
