#!/usr/bin/env python3
"""A running prover that has the receipt lets a lone wrong root resolve, after a rise of the bond (promises A13, E11).

The deployment has no vanguards. Governance has raised the bond above the prover's balance, so it "can only prove".
The attacker's wrong claim of epoch 2 is orphaned while its job runs, because the only backer of its correct parent is eliminated.
The proof gets no_fault, from which the prover concludes that the attacker is eliminated. It then ignores that identity's new
proposals outside the oldest epoch. The attacker proposes both claims again, and both resolve one window later.
With --control another identity proposes them again, and the prover convicts it at once.
"""

import time

from lib.harness import wait_until
from lib.reports import BOND, Identity, check_condition, corrupt_checkpoints, poll_until
from lib.tournament import TournamentDeployment, run_reproduction

WINDOW_S = 25


def run_scenario(is_control):
    with TournamentDeployment(f"--vanguards none --window {WINDOW_S}s --notice-period 1s --executor-slots 2 --proof-cost 1s") as deployment:
        deployment.submit_action("bond.toml", "--bond", "2ETH")
        wait_until(lambda: deployment.get_counter("pendingChangeCount") == 0, "the higher bond", 20)
        parent_backer, attacker, other_attacker = identities = [Identity() for _ in range(3)]
        for identity in identities:
            deployment.deposit_amount(identity.address, 2 * BOND)
        deployment.seal_epochs(2)
        deployment.start_services("executor-1", "prover-1")
        wait_until(lambda: deployment.get_metric("prover-1", "arbiter_prover_slots") == 2, "the prover's executor", 20)

        correct, wrong = deployment.get_checkpoints(1), corrupt_checkpoints(deployment.get_checkpoints(2), 7)
        parent_id = deployment.propose_claim(parent_backer, deployment.genesis_id, correct)["claimId"]
        deployment.propose_claim(parent_backer, deployment.genesis_id, corrupt_checkpoints(correct, 3))
        time.sleep(0.7)  # The job against parent_backer must end first.
        wrong_id = deployment.propose_claim(attacker, parent_id, wrong)["claimId"]
        wait_until(lambda: deployment.is_eliminated(parent_backer.address), "the elimination of the parent's backer", 20)
        wait_until(lambda: deployment.get_metric("prover-1", "arbiter_prover_running_jobs") == 0, "the end of both jobs", 20)
        check_condition(deployment.call_arbiter("getClaim", wrong_id)["status"] == "orphaned", "the wrong claim was not orphaned")
        time.sleep(1.5)

        sender = other_attacker if is_control else attacker
        proposals = [deployment.sign_proposal(sender, deployment.genesis_id, correct), deployment.sign_proposal(sender, parent_id, wrong)]
        check_condition(deployment.submit_batch(deployment.get_roles()[0], proposals) == ["accepted"] * 2, "a proposal was refused")
        poll_until(lambda: deployment.get_counter("resolvedEpoch") >= 1 or deployment.is_eliminated(sender.address), 2 * WINDOW_S)
        time.sleep(2)
        root = deployment.call_arbiter("getEpoch", "0x2").get("root")
        return (
            root != wrong[-1],
            "the prover convicts the lone wrong claim of epoch 2 within its window",
            f"the wrong root resolved = {root == wrong[-1]}, its proposer is eliminated = {deployment.is_eliminated(sender.address)}, "
            f"the prover runs = {deployment.processes['prover-1'].poll() is None}",
        )


run_reproduction(run_scenario)
