# The first proposal to a leader that had recovered was lost

**Found.** A model that tested membership changes met it in the set-up of another case. A non-voting replica answered a
deposit with `outcome_unknown` after 5 s, although every running replica was ready. The leader had recovered from a
rollback a few seconds earlier.

**Cause.** An incoming Raft stream belongs to one incarnation, but noticed its end only on the next message, which it
discarded. Streams between followers are idle, so they outlived a recovery or the installation of a snapshot. Once that
replica led, each peer's first proposal was lost, and a proposal is not sent twice in one term. Voters and rollup nodes
use the same streams, also for votes.

**Fix.** `acceptStream` ends the stream with its incarnation, and the sender opens a new one.

**Test.** `TestIdleStreamEndsWithTheIncarnationOfItsReceiver` fails without the fix. The original set-up failed in its
second round before the fix, and passed two runs of three rounds after it.

**Cost.** One more goroutine for each incoming stream.

**Wrong guesses.** The report suspected the harness, or the recent changes for non-voting replicas.
