# A rolled-back voter doesn't wait for a new non-voting witness

**Found.** A model that tested the fixes of ledger-1 and KD25 found it. It is open, and no fix has been tried.

**Symptom.** A non-voting replica is added after a voter's volume snapshot, 40 ms away. The voter starts from the
snapshot beside a lagging one, and is elected 165 ms before that replica's report arrives. The cluster stopped in three
runs of three, and once denied an acknowledged deposit.

**Cause.** `consultWitnessesAfterContact` asks the non-voting peers once. Its loop for peers that call later skips them.

**Suggested fix.** That loop also asks each new non-voting peer once, within one overall deadline, so that a stolen
certificate can't prolong the wait.

**Test.** `voters_new_non_voter_is_no_witness.py`, which depends on a race.
