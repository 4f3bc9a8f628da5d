# Deleted secrets stayed on a host

A model that tested the operator's tools found it.

- **Cause:** The installer only added files.
- **Fix:** It records its files in `.installed`, and deletes those that the source lacks and the configuration does not
  name. `install_host` needs `rsync --delete`.
- **Test:** `TestInstallerDeletesOnlyUnusedFilesThatItInstalled`.
- **Cost and limits:** An unused secret without a record is an error, because it may be the only copy.
