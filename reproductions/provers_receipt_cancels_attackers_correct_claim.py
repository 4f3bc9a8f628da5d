#!/usr/bin/env python3
"""An underfunded prover's own receipt still resolves a wrong root, if an attacker backs the correct claim (promise E8; around KJ19).

The deployment has no vanguards, and governance has raised the bond. Overdue wrong claims are blocked by the correct claim, whose only
backer is an attacker. The prover takes that for safe, and convicts two decoys. The backer convicts itself with that receipt, which
cancels the correct claim, and the last wrong one resolves. With --control that attacker backs a wrong claim, and the prover holds its proofs.
"""

from lib.harness import wait_until
from lib.reports import BOND, Identity, compute_claim_id, corrupt_checkpoints, poll_until
from lib.tournament import TournamentDeployment, run_reproduction

DECOY_SEGMENT = 7


def run_scenario(is_control):
    with TournamentDeployment("--vanguards none --window 6s --notice-period 1s --executor-slots 1 --proof-cost 2s") as deployment:
        deployment.submit_action("bond.toml", "--bond", "2ETH")
        wait_until(lambda: deployment.get_counter("pendingChangeCount") == 0, "the higher bond", 20)
        backer, attacker, *decoys = identities = [Identity() for _ in range(4)]
        for identity in identities:
            deployment.deposit_amount(identity.address, 2 * BOND)
        deployment.seal_epochs(1)
        correct, parent = deployment.get_checkpoints(1), deployment.genesis_id
        deployment.propose_claim(backer, parent, corrupt_checkpoints(correct, 2) if is_control else correct)
        result = deployment.propose_claim(attacker, parent, corrupt_checkpoints(correct, 4))
        for decoy in decoys:
            deployment.propose_claim(decoy, parent, corrupt_checkpoints(correct, DECOY_SEGMENT))
        wait_until(lambda: deployment.get_counter("nowMs") > int(result["deadlineMs"], 16), "the deadline", 30)
        deployment.start_services("executor-1", "prover-1")

        wait_until(lambda: deployment.read_log("prover-1").count("starting a job") >= 2, "the end of the first job", 120)
        if poll_until(lambda: deployment.call_arbiter("getEvidence", "0x1"), 5):
            receipt, own_wrong = deployment.call_arbiter("getEvidence", "0x1")["receipt"], corrupt_checkpoints(correct, DECOY_SEGMENT)
            deployment.try_submit(deployment.sign_proposal(backer, parent, own_wrong))
            deployment.try_submit(deployment.sign_fault_proof(backer, receipt, [compute_claim_id(parent, own_wrong)]))
        deployment.measure_resolution(1, 3)
        root = deployment.call_arbiter("getEpoch", "0x1").get("root")
        return root in (None, correct[-1]), f"epoch 1 is unresolved or has root {correct[-1]}", f"root = {root}"


run_reproduction(run_scenario)
