# A power loss while Pebble opened could leave a store that never opened again

**Found.** A model that reviewed the manifest's checks saw it once in a simulated power loss that kept a random half of
the unsynced data.

**Cause.** Pebble creates a new manifest, creates the marker file that names it, and removes the old marker, and syncs
the directory only after all three. A file system that reorders them can keep a marker without its manifest.

**Fix.** `pebbledb.Open` wraps the file system, and syncs the directory before a marker is created or removed.

**Test.** `TestOpenSucceedsAfterAPowerLossDuringOpen` now also keeps random halves, and fails without the fix with
`MANIFEST-000009: file does not exist`. It was not seen on a real file system.

**Cost.** Two more directory syncs for each new manifest.
