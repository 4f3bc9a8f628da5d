# A rolled-back voter didn't wait for a distant witness that was added after its snapshot

**Found.** A model that tested the fixes of ledger-1 and KD25 found it. It also suspected the third cause below.

**Symptom.** A non-voting replica is added after a voter's volume snapshot, 40 ms away. The voter starts from the
snapshot beside a lagging one, and is elected 165 ms before that replica's report arrives. The cluster stopped in three
runs of three, and once denied an acknowledged deposit.

**Cause.**

1. `consultWitnessesAfterContact` asked the non-voting peers once, and skipped those that called later.
2. An unknown member had 300 ms to call, but a reconnection and a ping take up to 640 ms at a round trip of 80 ms.
3. Any peer that was ahead counted as contact with a majority. Two of five voters in a partition thus gave up on the
   witnesses, and voted as soon as it ended.

**Fix.** Each peer is asked as soon as it is known, within one deadline for new peers. The answer to a ping lists the
sender's peers, so a member that has called any reachable voter is asked without a race. It also gives the size of the
sender's majority, which an unready peer that is ahead must now have. A refusing voter is retried for 800 ms.

**Test.** `TestRestartedVoterWaitsForANonVoterThatCallsLate`, `TestMemberThatHasCalledOnlyAnotherVoterIsAWitness` and
`TestOnePeerThatIsAheadIsNoMajorityOfFiveVoters` fail without the fix. The original case passed three runs of three,
its control, and one run at a round trip of 150 ms.

**Cost.** A restart beside a stopped voter takes 800 ms instead of 300, as one beside a silent host already did. A ping
has two new optional fields.

**Attempts and limits.** The first plan covered only cause 1, which by arithmetic leaves the race of cause 2. A peer of
an earlier release reports neither field, so one that is ahead still counts as a majority.
