# Safety review of the agents, the executor and the rules

This is a model's review, by one that wrote none of the code. It looked for ways in which a wrong root resolves, an honest
bond is lost, or settlement stalls while an honest prover runs.

**Read in full:** `internal/agent` with the proposer, the prover and its schedule; `internal/executor`; the root-reading
part of `internal/opstack`; and proposal, endorsement, proof, elimination, resolution and governance in
`internal/tournament`. **Read in part:** the monitor and `ops/audit` (root comparison and pausing). **Not read:** the
restore, ledger and bridge rules.

## Findings

Each has a test that fails without its fix. The first six leave an epoch undefended, so without vanguards a lone wrong
claim would resolve.

| Finding | Fix | Test |
|---|---|---|
| A node that refuses old blocks without saying "pruned", or serves them slowly, blocks every proposal. | The wait for history has a timeout. | `TestUnavailableHistoryDoesNotStopTheTracker` |
| If a page of history takes longer than an epoch, each resolution restarts the wait, forever. | The timeout survives resolutions. | `TestResolutionsDoNotRestartTheWaitForHistory` |
| A stale node on another chain overrules a correct node that has pruned the epoch. | Only nodes with the last resolved root count. | `TestLaggingNodeOnAnotherChainDoesNotOverruleAPrunedNode` |
| A forked node's verdict outlives its replacement by a correct, pruned node. | Only a confirmed node's verdict is kept. | `TestVerdictOfAForkedNodeEndsWhenAPrunedNodeReplacesIt` |
| Two nodes without inputs disagree. | A receipt decides. | `TestExecutorDecidesBetweenTwoRollupNodesWithoutInputs` |
| One executor of another deployment ends a prover at each start, beside working ones. | Only a sole executor's first answer is fatal. | `TestRestartedProverUsesTheOthersBesideOneMisconfiguredExecutor` |
| One HTTP 4xx from a proxy turns off the comparison with the seal for 10 s, so a node on another chain can cost the bond. | A node that has reported inputs is always asked again. | `TestInputsAreReportedAgainAsSoonAsAGatewayStopsRefusingThem` |
| A monitor that starts without replicas doesn't watch L1. | The portal's checks start first. | `TestMonitorThatStartsWithoutAnyReplicaPausesThePortal` |
| A first-listed node that forked in an earlier epoch makes the monitor and `audit` report a correct root as wrong, which pauses the bridge. | Nodes with the parent's root overrule it. | `TestNodeThatForkedInAnEarlierEpochMakesNoCorrectRootWrong` |
| A restarted executor serves a revoked prover. | It saves the rules, and never drops a revocation. | `TestRestartedExecutorRefusesARevokedProverWithoutAnyReplica` |
| 200 anonymous connections close an idle guest's connection to an executor. | A health check retains it. | `TestConnectionFloodDisplacesNeitherProversNorAnIdleGuest` |
| A wrong cache is found only by the job that needs it. | Idle executors execute it against the seals. | `TestWrongCacheIsReplacedBeforeAnyJob` |

The first cache fix never converged: after a failure it moved to the node after the preferred one, but the preference had
already left the wrong node, so it moved back. The nodes now take turns by the count of failures.

## Serial entry after the cutoff

Excess delay in the schedule's simulation, with S = 60 and jobs of 2,000 ms. "At most P" is the tests' bound of 2,064 ms.

| Attack, with 60 slots | Before | After |
|---|---|---|
| One identity posts 60 claims, and new ones back them in turn | 5,911 ms | 2,009 ms |
| Hostile vanguards enter in turn | 5,916 ms | at most P |
| Serial entry without vanguards | 5,936 ms | at most P |
| Serial backers, with 60 decoys in the next epoch | 5,915 ms | at most P |

With 8 slots, serial backers of 8, 20 and 60 claims cost 2,009, 6,015 and 16,025 ms, which is one round per 8 claims.

- **Speculate only on disputed segments.** That keeps one job per identity, but a vanguard, or anyone if there are no
  vanguards, can still enter at another segment. It is used when C < S.
- **Speculate on every segment.** One proving time for any attack requires it: a segment without a job at the deadline can
  be attacked just before the other jobs end. It is used when C >= S. One identity at the deadline then costs S jobs on
  idle slots. If the slots outnumber the free cores, those jobs slow the one that matters.
- **Preempt the jobs against decoys.** This passed the default 100 seeds and broke "at most N fault jobs" at seeds 157 and
  507. Rejected. Faults that have more than P to spare now wait during the P before the oldest deadline, which wastes no
  work. That passes 2,500 seeds.

Epochs that are due together share the slots, so 60 decoys in such an epoch still cost a second round.

## Options rejected

- **Back one or both claims when two nodes disagree.** A conviction cancels all of an identity's proposals, and a vanguard
  would endorse a guess. A receipt costs P and is exact.
- **Compare all history before the first proposal, or refuse a pruned parent.** Either turns an unavailable old block into an
  undefended epoch. Extending a chain after a wrong root adds only correct roots, and risks at most a bond. A prover
  remembers what it has compared and any wrong root, so only its first start has a long history.

## Found sound

- No rule was changed. Nothing but a revocation as compromised removes the claim of an agent that backs its ancestors.
  The cutoff can't refuse a timely prover, because a claim needs a seal and then a whole window.
- The guard reads the arbiter just before each proof, and a refused prover sends one proof at a time.
- A change of the rules reloads the schedule, so cleared endorsements restart the fallback and revoked receipts are dropped.
- The executor signs only what it has executed against the job's seal and pre-root.

## Still open

- A fast node without inputs on another chain, beside a correct one that is over 2 s slower, costs the bond.
- A proposer has no executor, so it waits while its nodes have no majority.
- Guests and anonymous callers share one read rate on an executor's public port. A sustained flood can slow a connected
  guest, and probably keep a new one out; neither was measured. The deployment's own provers use another port.
- Early verification of the cache needs `arbiter_urls`. Its CPU time at full size was not measured.
