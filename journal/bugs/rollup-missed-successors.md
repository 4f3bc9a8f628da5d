# A rollup node that missed a promotion with successors never joined the new log

**Found by** a model that tested changes of the rollup's members. One member was down while another was replaced with
`init --replace-host` and `rollup promote --accept-data-loss`. It returned intact and stayed unready, so the group tolerated no further fault.

**Cause.** A promotion counts a successor for a lost member, so a minority of the former members can start the new log.
`isSuperseded` and `isPromotedLog` still required a majority of the former members to run it.

**Fix.** Both also apply the promotion's rule, `selectMembers`, to the ready nodes of the other log. Those must share one
cluster ID, and no successor stands for a former member that still answers.

**Tests.** `TestMemberThatMissedAPromotionWithASuccessorJoinsTheNewLog`, with an intact and a copied directory, and
`TestOnlyReadyNodesOfOneLogFormAPromotionMajority`.

**Cost and limits.** No format or message changes. The returning node needs the new `replication.peers`.
