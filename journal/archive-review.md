# An independent review of the archive

The reviewer had not written [the archive](archive.md). Everything ran on three cores of a shared machine. Real processes were
a devnet of three voters, with a directory or SeaweedFS. Each finding has a test that failed before its fix, except where noted.

## Findings

| | Attempt | Result | Fix |
|---|---|---|---|
| 1 | Move the archive's directory away for 13 s and back, as an unmounted file system does. A store's failover to an older replica is the same. | The restore found entries 213-532 missing, and could use none of the 650 after 212. All voters showed an age below 0.5 s and no failure. The gap would have stayed until the hourly snapshot. The leader had continued from the `head` in its memory. | Each pass reads `head` from the store. |
| 2 | Delete one segment. | The same, and no later write could show it. | The leader lists the log once a minute, the others less often. A gap makes a snapshot due. |
| 3 | Start SeaweedFS with the voters, stop it for 25 s, and resume it. | In one run nothing was archived for 56 s, 23 of them after the resumption. Writes of `head` timed out. The first seconds were the server's start; the rest is inferred from its log in other runs. That server locks a key, and a loser retries after a second. Every voter wrote that key before its next segment. | `head` is written beside the segments, and nothing waits for it. |
| 4 | Let a slow follower write an old `head` after the log was compacted. | A follower that was the main writer lost its position, and needed a snapshot. | A writer skips over its own segments, once the store has confirmed the last one. |
| 5 | Compact the log right after a long upload of a needed snapshot. | The archive never caught up: each snapshot needed the next. A real voter keeps the log for 10 s after an export, so by estimate 5 GB at 50 MB/s loops above 5 MB/s of log. Only simulated. | The uploading voter writes the segments after the snapshot meanwhile. |
| 6 | Close the connection in the middle of a download. | The restore reported damaged segments and a gap, and advised an `--until-index` that discards intact entries. | Only the end of an object counts as truncation. |
| 7 | Restore from a store that accepts connections and never answers. | The command had no timeout. Shown by hand; the test came with the fix. | A read or a listing ends after 30 s without progress. |
| 8 | Edit the rules in a snapshot, with valid checksums: a pending change, a revoked key, a revoked certificate. | All three were accepted, since only the parameters in force were compared. The forged change would have taken effect without a signature. | All of them are compared with the replayed actions. |
| 9 | Put a secret into the URL: as a password, an option, or the endpoint's password. | `restore` printed all three, and `init` the first. By reading, a voter would log the second each minute. | Such URLs are refused before anything quotes them. |
| 10 | Mistype the URL: `regoin=`, `;` for `&`, an endpoint without a scheme, a host as the bucket, `#`. | `init` and the voters accepted it. Nothing was archived, or not at the named path. | They are refused, with the expected form. |
| 11 | Use the prefix `a//c`. | SeaweedFS stored the snapshots, but listed none, so the voters archived nothing and counted no failure. | The prefix is normalized. |
| 12 | List a directory during uploads, as a rehearsal does. Make a directory unreadable. | The driver failed when a temporary file was renamed. It took an unreadable directory for an empty one, which hides a cluster or shows a gap. The systemd unit's umask makes that the usual case for another user. | `os.ReadDir` lists a directory. An unreadable `head` also ends the choice of a cluster. |
| 13 | Let a deposed leader see the new leader's `head`. | It logged that the cluster may have been rolled back, for which the manual says to pause the bridge. | The error needs 10 s of that state. |
| 14 | Roll a cluster back, and damage `head`. | Two voters exported 232 snapshots in a minute, all below the newest. | The newest snapshot counts as the archive's end. |
| 15 | Delete `head`. | The report did not say that the end was unconfirmed. | It does. |
| 16 | Pass the archive's path as `--source`, or `file:/path`, which `archive_url` accepts. | "The data directory is empty", and a `LOCK` file in the archive; "no such file". | The error names the URL; the URL works. |
| 17 | Fault run 7301 with a change of members after a restore. | The run approved signer versions below the restored cluster's. The product was right to refuse. | 385c33bb had fixed the run meanwhile. |

The first idea for 1 was only to delete the leader's cached `head`. Finding 4 would then have hit the leader too. The cost of the
chosen design is one more read for each segment, and an existence check while `head` is behind.

A restore during finding 5's upload now reports a gap, and its `--until-index` gives what the archive had before. That is intended:
the later entries are known to be missing.

## After the fixes

SeaweedFS, stopped for 25 s after its start had ended: the archive was current within 3 s, from the log, and stayed so over three
leader changes. Fault run 7301 had six restores, whose archives lacked 37-160 ms, and no wrong answer. It exceeded `honest_proposal`
once, with 302 against 250 ms, 33 s after the last restore. Its 15 processes had three cores; the miss was neither diagnosed nor rerun.

Two runs were misread at first: an empty archive without failures was SeaweedFS's slow start, not the prefix. Finding 11 was
confirmed again 22 s after that start.

## Left open

- **archive-1.** A snapshot's records have checksums but no signature, so a forger can give a bond to another address, or delete
  `head` with the last segments. A signature by the writing voter would exclude only the store's administrators, because each voter
  has both the key and the credentials. A majority would have to sign a hash of the content, and the state hash covers only writes.
- By reading, the restore takes the signers of a certificate, and the first governors of a genesis without any, from the archive
  itself. The restored voters check both against their own configuration.
- By reading, one segment from a voter whose state has diverged makes a restore report a fork until the next snapshot, and the voters
  don't read their objects back. [Both were fixed later](bugs/archive-2.md).
- Two voters that write the same segment at once also meet SeaweedFS's lock. The winner continues the archive. The loser
  probably explains one follower's age of 1.1 s, and logs a warning if all voters stop together.
- A rolled-back cluster still replaces the lost history once it passes its end. The manual now says to move that history away.

## Attempts that found nothing

| Attempt | Result |
|---|---|
| A full file system for 20 s | Settlement went on, no temporary file stayed, and the archive was current within 2 s of free space. |
| SeaweedFS stopped for 25 s; a missing bucket for 56 s | One epoch a second throughout. Goroutines stayed constant. A voter grew from 100 to at most 165 MB, and to 145 MB in a run whose store returned. No log had the secret key. |
| Each voter paused for 3 s, with three leader changes | Each restore ended within a second of its start. |
| An upgrade from 869c424, host by host, under deposits, withdrawals and an attack; then a wiped voter | Four restores, from one snapshot at rule version 4, matched every state hash, also across the change to version 5. One upgraded follower kept the archive current. |
| A restore of a restored cluster under load, with partitions, a wiped voter, parameter changes and pauses | The archive lacked 49 and 66 ms. |
| `FILE://`, a trailing slash, a space in the prefix, `--until-index` beyond the end, an unknown `--cluster-id`, a snapshot object as the source | Each worked, or gave a correct error. |
| On SeaweedFS: an object of 100 MB, uploads that fail after 100 bytes and 40 MB, a listing of 2,501 keys | The content was equal, no partial object appeared, and the listing was complete. |
