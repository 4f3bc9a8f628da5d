#!/usr/bin/env python3
"""A forged fault proof raises no forged_proof alert unless it convicts the oldest pending epoch (promises J18, J28).

Two epochs are pending. A false receipt, signed with this deployment's executor key, convicts the correct claim of epoch 2.
That eliminates both agents and so cancels the correct claim of epoch 1. The monitor examines only the first correct claim that
is not pending, finds it cancelled, and names no executor. With --control the false receipt is for epoch 1.
"""

from lib.reports import Identity, check_condition, generate_hash, poll_until
from lib.tournament import TournamentDeployment, run_reproduction

TIMEOUT_S = 15


def run_scenario(is_control):
    epoch = 1 if is_control else 2
    with TournamentDeployment("--window 10m") as deployment:
        deployment.seal_epochs(2)
        services = ("executor-1", "proposer-1", "prover-1", "monitor-1")
        deployment.start_services(*services)
        deployment.wait_until_ready(*services)
        thief, claim_id = Identity(), deployment.get_correct_claim_id(epoch)
        receipt = deployment.sign_receipt(deployment.load_identity("executor-1/key.json"), deployment.describe_job(epoch, 3, thief.address), generate_hash())
        reason, _ = deployment.try_submit(deployment.sign_fault_proof(thief, receipt, [claim_id]))
        expected = "the forged proof is refused, or the monitor raises forged_proof"
        if reason != "accepted":
            return True, expected, f"the proof was refused with {reason}"
        check_condition(deployment.call_arbiter("getClaim", claim_id)["status"] == "faulty", "the correct claim was not convicted")
        is_firing = poll_until(lambda: "forged_proof" in deployment.list_firing_alerts(), TIMEOUT_S)
        return (
            is_firing,
            expected,
            f"the correct claim of epoch {epoch} is faulty; firing alerts = {deployment.list_firing_alerts()}, "
            f"the monitor's /readyz = {deployment.get_readiness('monitor-1')[0]}",
        )


run_reproduction(run_scenario)
