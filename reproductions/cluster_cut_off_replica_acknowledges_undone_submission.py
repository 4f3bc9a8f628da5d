#!/usr/bin/env python3
"""A replica without a majority acknowledges a seal and a proof that a compromised revocation has already undone (B1, B2, B4).

node-3 is cut off, and the others commit the revocation of the sequencer's and the executor's keys. Both submissions are then sent to
node-3 again. In the control it is not cut off, and rejects them.
"""

from lib.cluster import TournamentCluster
from lib.replication import IS_CONTROL, run_reproduction, wait_until


def reproduce_bug():
    with TournamentCluster("--window 1h") as cluster:
        cluster.start_tournament(epoch_count=1)
        seal = cluster.domain.sign_submission(cluster.sequencer, "seal", {"epoch": "0x2", "inputsRoot": cluster.inputs_root})[0]
        proof = cluster.sign_conviction(cluster.propose_random_claims(cluster.create_bonded_identity(), cluster.genesis_id, 1))
        for submission in (seal, proof):
            cluster.get_result("submit", submission, names=["node-3"])
        if not IS_CONTROL:
            cluster.cut_links([link for other in ("node-1", "node-2") for link in ((other, "node-3"), ("node-3", other))])
            wait_until(lambda: not cluster.is_ready("node-3"), "loss of the majority on node-3")
        cluster.submit_action("revoke.toml", "--revoke", f"{cluster.sequencer.address},{cluster.executor.address}", "--compromised")
        print("sealed epoch:", cluster.get_result("getSummary")["sealedEpoch"], "; node-3:", *cluster.get_readiness("node-3"))
        answers = [cluster.call_replica("node-3", "submit", submission) for submission in (seal, proof)]
        actual = ", ".join(reason or f"{result['kind']} acknowledged with sequence {result['sequence']}" for result, reason in answers)
        return all(reason for _, reason in answers), "two errors", actual


run_reproduction(reproduce_bug)
