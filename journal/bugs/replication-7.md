# An intermittently slow disk stopped writes

**Found.** A model that tested replication found it. With one voter down and every second fsync of another taking 3 s,
nearly every submission was refused.

**Cause.** The margin of the timeouts followed only the last fsync, so a fast one made the next slow one count as a
stall.

**Fix.** A slow fsync of a needed disk, counted up to 4 s, keeps the margin for ten times its duration.

**Test.** `TestFastSyncDoesNotResetTheMarginOfARecentSlowOne` fails without the peak. The original case accepted 13 of
13 submissions with no election, and its control 8 of 8.

**Cost.** For up to 40 s after such an fsync, a real stall is noticed up to 16 s later.

**Attempts and limits.** The first slow fsync after a fast period still counts as a stall once it exceeds 2 s.
