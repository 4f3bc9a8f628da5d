# Journal

Each file records one design decision, review or measurement: the problem, the options with their numbers, and what failed. A file describes the code
at the time of its writing. For today's behaviour, read the [manual](../docs/README.md). The reviews were made by models.

[bugs/](bugs) has a short note on each bug that was found, with its cause, its fix and its test. A note is named after the bug's ID, and
[Known issues](../docs/known-issues.md) links to those that are still open.

## The rules

- [tournament-rules](tournament-rules.md): Why one receipt convicts every claim that contradicts it, and the other basic rules.
- [differences-from-kailua](differences-from-kailua.md): Each difference from the design that this one starts from, with its reason.
- [rule-version-2](rule-version-2.md): Vanguards and governance, and how a running cluster changes its rules.
- [rule-version-3](rule-version-3.md): How rule versions 1, 2 and 3 differ.
- [final-rejections](final-rejections.md): Making a rejection final although a delayed copy of the submission may still arrive.
- [checkpoint-interval](checkpoint-interval.md): One checkpoint for every 60 blocks, compared with one for every block.
- [similar-systems](similar-systems.md): Failures that other systems have reported, and the test for each here.
- [safety-review](safety-review.md): A review of the ways in which a wrong root could resolve, or an honest bond be lost.

## Trust and certificates

- [certificates](certificates.md): How the voters' signatures of a root reach the replica that serves it.
- [root-check](root-check.md): Why a voter asks its own rollup node before it signs a root.
- [signers](signers.md): Why only the governors may change the signers.
- [certified-statements](certified-statements.md): Certificates instead of votes for payouts and for the end of a pause.
- [quorum-reader](quorum-reader.md): One implementation of "ask every endpoint and take a majority".
- [external-signers](external-signers.md): Keys in a PKCS#11 token or in AWS KMS.
- [faulty-host-review](faulty-host-review.md): A review of the promises about one faulty node, key or host.
- [signers-and-state-files-review](signers-and-state-files-review.md): A review of the external signers, the quorum reader and the state files.

## Replication

- [write-path](write-path.md): The cost of each step of a write, and what was removed from it.
- [sustained-throughput](sustained-throughput.md): Keeping the lead over etcd for 60 s, and not only in bursts.
- [distant-replicas](distant-replicas.md): Saving round trips between replicas that are 80 ms apart.
- [failover](failover.md): Replacing a dead leader quickly without replacing a healthy one.
- [resumption](resumption.md): Resuming within two seconds of a majority's return.
- [slow-disks](slow-disks.md): Timeouts that assumed a fast disk.
- [slow-leader](slow-leader.md): Replacing a slow leader, but not in a group that is slow everywhere.
- [recovery](recovery.md): Keeping a replica with a wiped, old or damaged disk out of every vote.
- [snapshot-install](snapshot-install.md): A majority that depends on a voter which must first install a snapshot.
- [catch-up](catch-up.md): Downloading only what a lagging replica lacks, at the speed of its link.
- [three-regions](three-regions.md): Five voters in three regions, under attack and through the loss of every disk.
- [catch-up-review](catch-up-review.md): A review of catching up, of the replacement of slow leaders and of rule version 5.
- [durability-review](durability-review.md): A review that looked for lost data, double payments and permanent stalls.

## Storage, backup and restore

- [state-layout](state-layout.md): How the state machine fits gigabytes of pending claims into little memory.
- [log-storage](log-storage.md): Storing a proposal's checkpoints once, in the log.
- [large-states](large-states.md): A million roots and 50,000 identities within 512 MB.
- [state-files](state-files.md): One checksummed type for every small local state file.
- [truncated-manifest](truncated-manifest.md): How a truncated Pebble manifest lost data, and how it is now detected.
- [restore](restore.md): Five ways in which loading a backup is unsafe, and the answer to each.
- [archive](archive.md): The continuous archive of the committed log.
- [archive-review](archive-review.md): A review of the archive.

## The public API under load

- [rpc-server](rpc-server.md): Why the JSON-RPC server and the client's transport are not go-ethereum's.
- [openrpc](openrpc.md): Generating the OpenRPC description from the code.
- [admission](admission.md): The first design for rejecting junk cheaply.
- [isolation](isolation.md): The queues and budgets that keep settlement open under public load.
- [reads-under-attack](reads-under-attack.md): Keeping reads fast during a flood.
- [identity-flood](identity-flood.md): Acknowledgements during a flood of 50,000 identities.
- [handshake-floods](handshake-floods.md): Floods of TLS handshakes, and connection credentials.
- [accept-queue](accept-queue.md): Floods that fill the kernel's backlog of connections.
- [bonded-floods](bonded-floods.md): Floods from thousands of bonded identities.
- [load-review](load-review.md): A search for a load that is worse than any that the benchmark generates.

## Agents and the monitor

- [prover-schedule](prover-schedule.md): Which segments a prover proves, and in what order.
- [pipelined-validity](pipelined-validity.md): Proving an epoch before its seal.
- [proposal-delay](proposal-delay.md): The time from a seal to its honest proposal.
- [rollup-reads](rollup-reads.md): How an agent reads roots from slow or failing rollup nodes.
- [rollup-majority](rollup-majority.md): Which rollup node an agent believes.
- [monitor-history](monitor-history.md): How the monitor checks all history without missing a new wrong root.
- [lead-monitor-catch-up](lead-monitor-catch-up.md): A report that a monitor stayed unready while it compared a backlog.
- [main-job-review](main-job-review.md): A review of the prover, the delivery to L1 and the settlement of an existing chain.

## Proving and the fleet of workers

- [split-proofs](split-proofs.md): Splitting one proof over all slots.
- [fleet-scheduler](fleet-scheduler.md): Scheduling 1,000 untrusted workers.
- [prover-sessions](prover-sessions.md): How provers send their jobs to the fleet.
- [workers-for-operators](workers-for-operators.md): The workers' directory, their task records and their test harness.
- [rollup-witnesses](rollup-witnesses.md): The first design for getting the segments' data to the slots.
- [data-placement](data-placement.md): Sending each block's data once, from cache to cache.
- [split-proofs-review](split-proofs-review.md): A review of split proofs.
- [fleet-review](fleet-review.md): The first review of the fleet, with faulty workers.
- [fleet-second-review](fleet-second-review.md): The second review, on real processes.
- [fleet-third-review](fleet-third-review.md): The third review, of the second one's fixes.
- [fleet-fourth-review](fleet-fourth-review.md): The fourth review: a delay bound without a margin, fewer copies, and floods.
- [fleet-fifth-review](fleet-fifth-review.md): The fifth review: five ways around the fourth one's bound, and its changed tests.

## The reference rollup

- [rollup-state](rollup-state.md): Committing to 4 million accounts in every block.
- [rollup-history](rollup-history.md): Serving the checkpoints and the data of any pending segment.
- [rollup-replication](rollup-replication.md): Replicating the chain, and electing its sequencer.
- [rollup-tls](rollup-tls.md): TLS between the services and the rollup nodes.
- [signed-transactions](signed-transactions.md): Fitting 1,000 signed transactions in a block.

## The bridge and withdrawals

- [bridge-record](bridge-record.md): How the bridge pays once, and notices a change of history.
- [release-outbox](release-outbox.md): Releases as a list whose entries every payer verifies.
- [automatic-payment](automatic-payment.md): Paying every withdrawal without a claim.
- [packed-releases](packed-releases.md): Sharing trie nodes between the proofs of releases.
- [bounded-import](bounded-import.md): Auditing and importing 5 million releases within 512 MB.
- [address-views](address-views.md): Finding all withdrawals of an address.
- [single-payer](single-payer.md): Why a deployment pays through its bridges or through a portal, and never both.
- [automatic-payment-review](automatic-payment-review.md): A review of automatic payment.
- [payer-review](payer-review.md): A review of the single payer and of the certified statements.

## L1 and the OP Stack

- [l1](l1.md): Sending roots to the unmodified portal, and keeping bonds in a vault.
- [l1-root-chain](l1-root-chain.md): Making L1 accept only one chain of roots.
- [l1-sender](l1-sender.md): Getting transactions included at a bounded fee.
- [l1-equal-tips](l1-equal-tips.md): A root that waited behind transactions with the same tip.
- [l1-scans](l1-scans.md): One way to scan L1's history, under errors and request quotas.
- [op-stack](op-stack.md): Settling an existing OP Stack chain.
- [portal-pause](portal-pause.md): Judging a pause by its effect on the portal.
- [factory-migration](factory-migration.md): Continuing the roots after the portal moves to another factory.
- [finalizer](finalizer.md): Proving and finalizing every withdrawal on L1.
- [finalizer-limits](finalizer-limits.md): The finalizer's fee allowance and its queue.
- [lead-interrupted-finalize](lead-interrupted-finalize.md): A report that an interrupted `l1 finalize` could not be repeated.
- [contract-review](contract-review.md): A review of the contracts and their clients.
- [finalizer-review](finalizer-review.md): A review of the finalizer.
- [l1-safety-review](l1-safety-review.md): A review of the scans, the pause and the migration.
- [op-stack-review](op-stack-review.md): A check of the support for current OP Stack contracts and for external keys.

## Operations

- [deployment](deployment.md): One set-up code for `init`, the devnet, the benchmarks and the tests.
- [host-replacement](host-replacement.md): Replacing a lost or stolen host in few commands.
- [retired-releases](retired-releases.md): Removing the code that only let the first three releases run beside this one.
- [timeline](timeline.md): Recording why an epoch was late.
- [timeline-portal-payment](timeline-portal-payment.md): The last payment through a portal, and a stuck finalizer.
- [timeline-review](timeline-review.md): A review of the timelines.
- [dashboard-queries](dashboard-queries.md): Drawing a claim tree that an attacker has flooded.
- [dashboard-timeline](dashboard-timeline.md): Timelines, the fleet and stale data on the dashboard.
- [manual](manual.md): What belongs in the manual, and how it is arranged.
- [runbooks](runbooks.md): Writing the runbooks by running them.
- [runbooks](runbooks.md): How the procedures of the runbooks were run, and the missing steps that this found.

## Testing

- [fault-testing](fault-testing.md): The fault runs, and their independent checker.
- [promise-check](promise-check.md): A second check of the promises, by a client and a checker that share no code with the product.
- [fourth-release-seeds](fourth-release-seeds.md): The results of the fourth release's fault runs.
- [fifth-release-seeds](fifth-release-seeds.md): The results of the fault runs since the fourth release.
- [fifth-release-check](fifth-release-check.md): An independent check of the fifth release: seeds, promises, batch signatures and removed tests.
- [simulated-time](simulated-time.md): Running the consensus and replica tests on a simulated clock.
- [ci-schedule](ci-schedule.md): Making CI fast and repeatable by giving each job its own CPUs.

## Measurements

- [benchmark-method](benchmark-method.md): How the benchmarks attack and measure without flattering the product.
- [baseline](baseline.md): The first working version's figures.
- [third-release-figures](third-release-figures.md): The third release's figures, and the hardware's limits.
- [fourth-release-cost](fourth-release-cost.md): What the fourth release's fixes cost in speed.
- [fifth-release-figures](fifth-release-figures.md): The fifth release against the fourth and the baseline, with the final time table.
- [separate-machines](separate-machines.md): Questions that needed separate machines, and their answers.
- [three-host-cpu](three-host-cpu.md): Where the CPU time of three hosts goes.
- [time-table](time-table.md): How the benchmark measures where the time of proving goes.
- [time-before-split-proofs](time-before-split-proofs.md): Where that time went with one proof on one core.
- [time-after-split-proofs](time-after-split-proofs.md): Where it goes with split proofs.
- [five-hundred-identities](five-hundred-identities.md): Why a dispute by 500 identities takes longer than its CPU time.
- [time-with-workers](time-with-workers.md): Where it goes with workers.
- [thousand-slots](thousand-slots.md): The fleet at 1,000 real slots.
- [final-fleet-runs](final-fleet-runs.md): The final time table of the fleet on real machines.
