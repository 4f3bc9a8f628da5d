#!/usr/bin/env python3
"""A second compromised revocation reports a claim as faulty again, although the first voided its conviction (C22, C23).

The claim's epoch resolves between the two revocations. In the control the second revocation is not as compromised.
"""

from lib.cluster import Identity, TournamentCluster
from lib.replication import IS_CONTROL, check_condition, run_reproduction, wait_until


def reproduce_bug():
    with TournamentCluster("--window 3s --notice-period 1s --vanguards none") as cluster:
        cluster.start_tournament(epoch_count=1)
        proposer = cluster.create_bonded_identity()
        cluster.propose_random_claims(proposer, cluster.genesis_id, 2)
        claim_id = cluster.propose_random_claims(cluster.create_bonded_identity(), cluster.genesis_id, 1)[0]
        cluster.convict_claims([claim_id])
        cluster.submit_action("first.toml", "--revoke", cluster.executor.address, "--compromised")
        cluster.propose_random_claims(proposer, cluster.genesis_id, 1)
        wait_until(lambda: cluster.get_result("getSummary")["resolvedEpoch"] == "0x1", "resolution of epoch 1")
        check_condition(cluster.get_result("getClaim", claim_id)["status"] == "orphaned", "the first revocation did not void the conviction")
        cluster.submit_action("second.toml", "--revoke", Identity().address, *([] if IS_CONTROL else ["--compromised"]))
        status = cluster.get_result("getClaim", claim_id)["status"]
        return status == "orphaned", "orphaned", status


run_reproduction(reproduce_bug)
