# One stalled download delays a rollup node's other public downloads

**Found.** A model that reviewed the load limits found it by reading. It is open, and reproduced in a unit test only.

**Cause.** The public has one download slot. A client that does not read holds it for 30 s, and a slow one for a minute.
Downloads with the `priority_token` have their own slots.

**Why it is open.** More slots only raise the number of connections that an attacker needs, and the slot is what bounds
a download's memory and disk reads.

**Test.** `TestStalledDownloadDoesNotDelayAnother` is the expected failure. The report's dashboard lookups no longer get
429, but take turns: `TestConcurrentLookupsTakeTurns`. Its eviction of long polls was not run again.
