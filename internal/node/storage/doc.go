// Package storage defines these paths in a data directory:
//
//   - manifest: format version, genesis hash, replica name, boot counter, rule version, the peers' progress and the
//     identity of the marker.
//   - marker-*, generation-*/synced-*: empty files whose names and birth times reveal a copy.
//   - generation-*/log/: the Raft log in checksummed 16 MiB segments, and bounds, which records how much was synced.
//   - generation-*/state/: the state machine's keys and the membership, in Pebble. The Raft log is its write-ahead log.
//   - generation-*/partial: marks the generation in which a peer's state is being received.
//
// A directory is a copy if a marker has another inode or birth time. It is damaged if a checksum fails, a file is
// missing, or the valid records of the log end before the synced size in bounds or in the name of synced-*.
package storage
