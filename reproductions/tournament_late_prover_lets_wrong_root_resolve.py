#!/usr/bin/env python3
"""A wrong root resolves while an honest prover runs, by means of that prover's own receipt (promises A13, E8; known bug KJ19).

A dishonest vanguard endorses two wrong claims. A prover that is no vanguard starts after their deadline, gets entry_closed, and
holds the proofs against both. It does convict three unendorsed claims, which publishes a receipt as evidence. That receipt also
contradicts a later segment of one endorsed claim. The attacker submits it, so the other one resolves. It needs no executor.
With --control the prover starts before the deadline.
"""

from lib.harness import wait_until
from lib.reports import Identity, corrupt_checkpoints, generate_hash, poll_until
from lib.tournament import TournamentDeployment, run_reproduction

SHARED_SEGMENT = 7


def run_scenario(is_control):
    vanguard = Identity()
    with TournamentDeployment(f"--window 8s --executor-slots 1 --proof-cost 1s --vanguards {vanguard.address}") as deployment:
        deployment.deposit_bond(vanguard.address)
        deployment.seal_epochs(1)
        deployment.start_services("executor-1", "monitor-1")
        deployment.wait_until_ready("executor-1")
        correct, parent = deployment.get_checkpoints(1), deployment.genesis_id
        blocking = corrupt_checkpoints(correct[:2] + [generate_hash()] + correct[3:], SHARED_SEGMENT)
        for checkpoints in (corrupt_checkpoints(correct, 4), blocking):
            deployment.propose_claim(deployment.create_bonded_identity(), parent, checkpoints)
            result = deployment.propose_claim(vanguard, parent, checkpoints)
        for _ in range(3):  # The prover starts with the segment that covers the most identities.
            deployment.propose_wrong_claim(segment=SHARED_SEGMENT)
        if not is_control:
            wait_until(lambda: deployment.get_counter("nowMs") > int(result["deadlineMs"], 16), "the deadline", 30)
        deployment.start_services("prover-1")

        if poll_until(lambda: deployment.call_arbiter("getEvidence", "0x1"), 20):
            if receipt := deployment.call_arbiter("getEvidence", "0x1").get("receipt"):
                deployment.try_submit(deployment.sign_fault_proof(Identity(), receipt, [result["claimId"]]))
        deployment.measure_resolution(1, 25)
        root = deployment.call_arbiter("getEpoch", "0x1").get("root")
        is_wrong = root not in (None, correct[-1])
        is_paused = is_wrong and poll_until(lambda: deployment.call_arbiter("getSummary")["bridge"].get("paused"), 10)
        return (
            not is_wrong,
            f"epoch 1 is unresolved or has root {correct[-1]}",
            f"root = {root}, the prover runs = {deployment.processes['prover-1'].poll() is None}, the monitor paused = {is_paused}",
        )


run_reproduction(run_scenario)
