# After two hosts were lost and replaced, the rollup never had a majority again

**Found by** a model that tested the operators' procedures. After `init --replace-host` for two of three hosts and a restore,
`rollup promote --accept-data-loss` failed with "1 of 3 members answer", and nothing settled.

**Cause.** The promotion needed nodes under the lost members' names. `init` gives their successors new names, and retires the old files.

**Fix.** A new node that answers stands for an absent member that `replication.peers` no longer lists. The new log then has the configured
nodes as its members. A member that is still configured is never replaced, so an outage alone changes no membership.

The printed `restore` also named the successors' unused keys and bridges. The manifest's new optional `predecessor` lasts until `apply` has
completed a replacement, and the command names that instance meanwhile, unless it is compromised.

**Tests.** `TestRestoreStepNamesThePredecessorsUntilAReplacementIsApplied`,
`TestOperatorContinuesWithTheSuccessorsOfALostMajority` and `TestNewNodeStandsOnlyForAMemberThatIsNoLongerConfigured`.

**Cost and limits.** No message between nodes changes. Lost nodes that return with their data can continue the old log.
Empty nodes under their names had the same limit.
The restore still pauses the bridge for a successor without a record, because that one may have paid.
