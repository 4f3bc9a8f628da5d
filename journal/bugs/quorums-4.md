# A lagging voter refused a leader that it remembered as non-voting

**Found.** A model that tested quorums found it. While a voter was down, a non-voting replica's name passed to a new voter,
which became the leader. The first one never caught up, and after another's death two intact voters of three served nothing.

**Cause.** The lagging voter filtered the leader's messages by its own outdated membership, including the entries that
would have corrected it.

**Fix.** A voter's answer to a lagging peer's ping has the certified changes of the signers, and its signature of its own
name. If they lead from the lagging replica's signers to a set with that key, the filter ends. The proof expires once
those changes are applied.

**Test.** `TestLaggingVoterFollowsALeaderThatItRemembersAsNonVoting` fails without the fix.
`TestOnlyANewVoterHasAVoterProof` covers forgeries. The original case and its control pass.

**Cost.** One optional field of the ping, and one signature for each answer to a lagging, unready peer.

**Attempts and limits.** Trusting a TLS certificate without the non-voting mark was rejected, because non-voting replicas
from before rule version 3 have such certificates. Another voter's word would not help once that one is dead.
