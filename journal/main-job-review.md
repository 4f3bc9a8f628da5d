# Review of the prover, L1 delivery and the settlement of an existing chain

A model that wrote none of this code reviewed it at 5cc0e2f. It read the code first, and wrote a test for each promising
suspicion. It ran no benchmark, no strategy search and no real op-node.

## Defects that a test confirmed

| defect | before the fix | fix | test |
|---|---|---|---|
| A sealer compared only block numbers, so the URL of a longer chain sealed epochs that do not exist. | 3 of 3 foreign epochs sealed | a majority of the nodes must have the anchor | `TestSealerSealsNothingFromTheNodeOfAnotherChain` |
| An attesting executor was ready with the nodes of another chain, which fail every job. | ready | the same check is its health check | `TestAttestationIsHealthyOnlyWithNodesOfItsOwnChain` |
| A round of L1 requests started again after any refusal, so it never got past a provider's burst. | no pause in 10 rounds at 10 requests a second with a burst of 3 | the L1 client repeats the refused request for up to 1.2 s | `TestPauseIsSentThroughARateLimit` |
| `l1 finalize` succeeded if the payment failed after its simulation. | no error, and no payment | it reads `WithdrawalFinalized` in the receipt | `TestFinalizationFailsIfThePaymentFailsAfterItsSimulation` |
| A job that waited a second for its data went to a further executor each second, and every copy was proved. No job counter of the prover showed it. | one job held 3 slots with a node that takes 3 s | once an attempt proves, later ones that still wait for data are cancelled | `TestSlowRollupNodeCostsNoSecondProof` |

`chaos --l1` missed the rate limit because its fault refuses broadcasts and a fixed tenth of the reads, and then ends. A token
bucket refuses the end of every round, for good.

The anchor check uses the anchor and not the last resolved root, because an executor need not reach a replica. A node that has
pruned the anchor passes, or a correct node without old state could never seal. So a foreign node that has pruned it passes too.

Cancelling every other attempt of a proving job was rejected: a stalled attempt is what keeps its executor out of the capacity.

## Open, from reading only

- A refusal with status 200 is repeated only if its text names a rate limit or too many requests. A bare `limit exceeded` can
  also mean that a log query is too large.
- The schedule's bounds are those of one prover. Provers that share executors but choose different segments queue behind each
  other, and an executor serves them in order of arrival, not of epoch. `schedule/doc.go` now states that assumption.
- A real chain finalizes in steps of at least one L1 epoch, which is 192 two-second blocks, and of one batch. The pipeline gets
  the segments of the last step together with the seal, so it needs ceil(those segments / C) x P.
- The relay starts at epoch 1, so switching a portal after a trial posts every root of the trial.
- An attesting executor signs a finalized segment with any inputs root, sealed or not. The roots that it signs are still correct.

## What held, by reading

| attempt | why it fails |
|---|---|
| backers beyond the 16 listed, or claims beyond a page | scans read all pages of both |
| a backer whose event is dropped | the summary's event count shows the gap, and the oldest dispute is read again |
| proposing a convicted claim again with a new identity | the receipt stays until the epoch resolves |
| one identity in many segments or epochs | one job covers it in all of them |
| children of a wrong claim | the schedule ignores them |
| a prover's restart | receipts are on disk, and an executor keeps an abandoned job for 5 s |
| a guest that evicts results from before the seal | it takes 14,400 whole proofs |
| a job with the seal that joins one before the seal | it waits for the whole cost, and re-execution checks the inputs |
| a voided seal, or an executor's restart | the pipeline follows the sealed epoch downward, and a placement names the executor's instance |
| a dropped, reorganized or obsolete L1 transaction | each head derives the batches again, from the account's nonce |
| finality that lags by half an hour | the window starts only after the seal, which waits for finality |
| a gateway that refuses `rollup_getEpochs` in unusual words | outputs replace it after three failures |
| an anchor far behind the head | `init` fails if a node has pruned it; reads of the backlog have at most 16 requests in flight |

By the polling intervals, an idle rollup node gets each second: 4 requests from an agent, 5 more from a prover with `validity`,
4 from a sealer, 1 from an executor and 1 from its host's voter. A node that lags gets about 10 from each agent.
