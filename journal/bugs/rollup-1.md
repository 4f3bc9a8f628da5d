# Each refused snapshot added a log segment

A model that read the fix of [KJ7](KJ7.md) suspected it. A unit test showed it: five openings of a log added five files.

**Cause.** Each opening of a log started a segment, and only a running member compacts. A rollup node that refuses a snapshot
opens its log for each attempt, about once a second. The same applies to any member whose incarnations keep ending.

**Fix.** An opening reuses the last segment if its file has only the two initial records. A file with a torn tail is longer, so it
is still never appended to. The format is unchanged.

**Rejected.** Opening the log read-only for the comparison would miss an intact node, which also starts Raft for each attempt.

**Test.** `TestReopeningWithoutAppendsAddsNoSegment`, which failed without the fix.

**Cost.** None.
