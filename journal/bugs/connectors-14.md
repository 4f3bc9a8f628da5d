# A frozen voter stopped deposits for 30 s

A model that tested the connectors found it: 1 of 28 finalized deposits was credited after 27 s.

**Cause.** After one refusal, a replica waited for the frozen voter until its round ended, and read no L1 block meanwhile.

**Fix.** That wait ends after 2 s. A round asks only for the deposits that the previous round had read, if any remain, because
the other replicas have read those by now.

**Failed attempt.** Repeating a request until it succeeded, and then asking for the newest deposit, met the timeout in
every second round. Deposits waited up to 9 s.

**Test.** The last step of `TestDepositFromL1ToItsPayout`.
It fails without the timeout, and also if a round asks for the newest deposit.

**Cost.** While finality advances every second, a deposit can wait one more round.
