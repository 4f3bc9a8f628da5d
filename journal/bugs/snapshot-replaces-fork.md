# A snapshot replaces a fork without a report (open)

**Found.** A model that tested clients' histories under disk faults found it. After an undetectable rollback (KJ6), the
holder of the lost writes returned when the other voters had compacted their logs and restarted. It installed their
snapshot, kept no `diverged/`, and logged no divergence.

**Cause.** A fork shows in the state hash or the term at the holder's last index. The hash histories are in memory, and the
terms are compacted with the log, so no other voter has either. `catchUp` then treats the holder as a lagging follower.

**Why it is open.** The following were checked against the code, and none was implemented.

- `contradictsLog` already refuses a term above the last compacted one. A lower term is what every lagging follower has.
- The holder's record of the rolled-back voter shows nothing, because that voter's boot count and term have passed it again.
- Keeping the replaced files at each `catchUp` doubles the disk usage of every follower that lags once, and would report a
  divergence where there is none.
- A fix needs durable checkpoints of the state hash beyond the log's retention, also in snapshots. The first index of each
  term is not enough, because forks can share a term. That changes the stored format and the snapshot format.

**Test.** `TestForkBehindTheCompactedLogsIsReported` is expected to fail.
