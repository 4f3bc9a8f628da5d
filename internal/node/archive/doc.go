// Package archive copies the committed log and snapshots of a cluster to a directory or an S3-compatible store, and
// reads them back for a restore. Each cluster has these objects under GENESIS_HASH/CLUSTER_ID/:
//
//   - snapshots/INDEX-TERM: the state after one entry, in the format of `arbiter backup`.
//   - log/FIRST-LAST-TERM: a segment of consecutive entries. Segments can overlap.
//   - head: an entry up to which a snapshot and the segments after it are complete.
//   - replaces/CLUSTER_ID: an empty object for each cluster that a restore has replaced with this one.
//
// Every voter runs a Writer, and the writers need no lock. Each writes only entries that it has applied, which are
// equal on all voters, so a segment that is written twice does no harm. head is written after the objects that it
// covers. Nothing waits for that write, and a late one can move head back, so a writer also knows its own segments.
//
// A Writer reads the Raft log and keeps no queue. If the log has been compacted during an outage of the store, the
// archive continues from a new snapshot. So it does if the store has lost or damaged an object that a restore needs.
package archive
