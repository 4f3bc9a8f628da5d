# One type of local state file

## The problem

About twenty kinds of JSON file went through `atomicfile.JSONFile`. It had no checksum, so a flipped bit in a hash or a
counter was read as a value. It bypassed `vfs.FS`, so fault injection missed its writes. Each caller chose its own response
to a decoding error, and two choices were wrong:

- A replica took a damaged fence for an absent one, and could then start in a cluster that a restore had replaced.
- A monitor refused to start for `seals.json` or `verified_root.json`, which it can recompute. A stopped monitor pauses nothing.

## The format

| option | verdict |
|---|---|
| The binary records of the replica's manifest | Rejected. Operators read these files |
| An envelope, `{"checksum": ..., "value": {...}}` | Rejected. Release 4 would decode it without an error as the zero value, so a downgrade would silently drop a fence or a denial |
| A second file with the checksum | Rejected. Two files can't be replaced atomically |
| Two more members in the value's own object | Chosen |

A file is `{"stateVersion":1,...,"stateChecksum":"CRC-32"}`. The checksum covers the stored bytes, so it doesn't depend on
the Go type. Arrays and strings become the member `stateValue`, which release 4 can't decode, and reports.

A file without a checksum must still open, so damage must not make a new file look old. With one marker, a flipped bit
in its name would. The file therefore has a marker at each end, and counts as old only if both are missing. The test changes
every byte to every other value, and cuts the file at every length. Each case is reported as damage.

## Policies

`Refuse` is the zero value. `Recompute` logs and returns the zero value. `RecoverFromPeers` logs and returns the error,
because its owner may have to distrust more than the file. A read error is damage, and never absence.

My first idea was to quarantine a damaged file. That turns damage into absence at the next start, which was the fence's
bug. So no policy changes the file. `Quarantine` serves the three databases that are replaced as a whole, under their
documented names. The bridge's and the rollup node's copies had not synced the directory.

## Exceptions

- **`trusted-history.json`** has no checksum. Operators add releases to it by hand.
- **`arbiter.json`** keeps its own checksum. Its repair compares the damaged content with the expected pin, to tell damage
  from another deployment's directory.
- **`operator-record.json`** is also a valid argument of `restore --bridge`, whose decoder rejects unknown members. That
  decoder now calls `UnwrapJSON` first.
- **`watermark.json`** is written after each commit of the bridge. On three cores, in three runs, the old write in place
  took 11.7-12.2 µs, `OverwriteValue` takes 13.9-14.6 µs, and `SaveValue` with its two syncs 780-830 µs. So it stays
  unsynced. A `vfs.File` can't be truncated, and spaces cover the rest of a longer content.
- The replica's manifest already has checksummed records on `vfs.FS`. The rollup group's `seed` is a protobuf message
  without a checksum, and was not moved.

A service takes its `vfs.FS` from `service.Runtime`.

## Checks

- `testdata/release4` has 14 files that a devnet and a restore of 869c424 wrote. That devnet also resumed with the new
  binary and resolved further epochs.
- `TestDamagedFenceAdmitsNoReplacedCluster` failed on the old code.
- One 60 s fault run, with seed 1 and three replicas, had no violation.

## Size

The review expected 300 fewer lines. The package has 274 without its tests. With the [quorum reader](quorum-reader.md), the
callers lost about 270 lines and the two packages added about 600. The old code was short because it had no checksum.
