# KJ4: a witness at 10 bytes a second stalled a dispute (also KD18)

**Found by** a model that reviewed the faults of one host.

**Symptom.** A dispute stalled for about 60 s, until the prover tried another executor, and again after each penalty.

**Cause.** A download left a node only when it was silent. The same held for the downloads from each node alone after a wrong
witness, and for segment hashes. A node that had answered 404 was not asked again while another was sending.

**Fix.** `witness/race.go` starts an independent download from the next node beside an overdue one, repeats failed requests
meanwhile, and prefers the node that finishes. Ending a slow download would make a slow link unusable, and continuing it at
another node would keep the slow node's wrong bytes. Guests share one download, so theirs ends when only a slow minority remains.

The prover had the same mistake: an executor that reported proving work forever kept a job forever. The job is now offered to
the others after a minute plus four proof times.

**Tests.** `TestEndlessWitnessDelaysOnlyTheFirstJobs` and the three after it in `internal/executor/witness/faulty_node_test.go`,
and `TestJobWithEndlessProgressMovesToAnotherExecutor`.

**Cost.** A slow preferred node still costs 3 s, or up to 13 s at full size if it sends 8 MiB/s, and the prefetch makes the
first node the preferred one again in each epoch. A congested link carries one further witness about every 10 s, or sooner if
the last has ended, and each takes memory. A guest's job fails if only a slow minority of the nodes has its data. None of this
was measured at full size.
