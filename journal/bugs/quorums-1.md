# One disagreeing sequencer made every rollup node refuse transactions

A model that tested quorums found it. A rolling restart gave the leadership to a node with another history. All nodes stayed ready,
and refused every transaction.

**Cause.** The sequencer's refusal was final for forwarded transactions too. It kept producing empty blocks, so it never counted as
stalled.

**Fix.** A sequencer that refuses transactions transfers its role. A node that refuses reports no production limit, so it is no
successor, and nodes that all disagree don't rotate the role. A node whose own chain is in order repeats the transaction meanwhile.

**Rejected.** Barring such a node from elections: it can have the longest log.

**Test.** `TestSequencerThatRefusesTransactionsTransfersItsRole`, which failed without the fix. The tester's script passes.

**Cost.** Transactions wait about 2 s after such an election. If no voter can take over, a node that has not seen the mismatch
itself reports the refusal only after a minute.

**Regression.** The status then read the sealer's log, which a starting node set only after it had registered its metrics, so an early scrape
could have dereferenced nil. The race detector reported it in the package's tests. The log is now set first.
