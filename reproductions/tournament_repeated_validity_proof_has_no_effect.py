#!/usr/bin/env python3
"""A validity proof for a claim that was orphaned and proposed again is acknowledged without effect (C9, C16; known bug KJ62).

The claim of epoch 2 is proven, and then orphaned because its parent's only backer is eliminated. Both are proposed again, and
the same sender submits the same receipts. With --control another sender submits them.
"""

from lib.reports import Identity, check_condition, corrupt_checkpoints
from lib.tournament import GuestClient, TournamentDeployment, run_reproduction

SEGMENT_COUNT = 10


def run_scenario(is_control):
    with TournamentDeployment("--window 10m --open-executors true --proof-cost 10ms") as deployment:
        deployment.seal_epochs(2)
        deployment.start_services("executor-1")
        deployment.wait_until_ready("executor-1")
        sender, parent_backer = deployment.create_bonded_identity(), deployment.create_bonded_identity()
        guest, checkpoints = GuestClient(deployment, sender), deployment.get_checkpoints(2)
        receipts = [guest.compute_receipt(deployment.describe_job(2, segment, sender.address)) for segment in range(SEGMENT_COUNT)]
        parent_id = deployment.propose_claim(parent_backer, deployment.genesis_id, deployment.get_checkpoints(1))["claimId"]
        deployment.propose_claim(parent_backer, parent_id, corrupt_checkpoints(checkpoints, 7))
        claim_id = deployment.propose_claim(sender, parent_id, checkpoints)["claimId"]
        deployment.call_arbiter("submit", deployment.sign_validity_proof(sender, claim_id, receipts))
        check_condition(deployment.call_arbiter("getClaim", claim_id)["status"] == "orphaned", "the proven claim was not orphaned")

        deployment.propose_claim(sender, deployment.genesis_id, deployment.get_checkpoints(1))
        deployment.propose_claim(sender, parent_id, checkpoints)
        reason, _ = deployment.try_submit(deployment.sign_validity_proof(Identity() if is_control else sender, claim_id, receipts))
        is_proven = deployment.call_arbiter("getClaim", claim_id)["proven"]
        return (
            is_proven or reason != "accepted",
            "an accepted validity proof leaves its pending claim proven",
            f"the proof was {reason}, and proven = {is_proven}",
        )


run_reproduction(run_scenario)
