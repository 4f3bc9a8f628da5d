#!/usr/bin/env python3
"""A prover without a majority of its rollup nodes and without receipts stakes its bond on a wrong claim (known bug KD9).

The prover lists three nodes: rollup-1 reports one wrong checkpoint through a proxy, rollup-2 is correct, and rollup-3 is down.
Its executor is down too. Shortly before an attacker's claim resolves, it backs the first node's claim, which anyone can convict.
With --control the executor runs, and its receipt refutes that node.
"""

import signal

from lib.harness import wait_until
from lib.reports import compute_claim_id
from lib.tournament import NodeProxy, ThreeRollupDeployment, run_reproduction

WRONG_CHECKPOINT = "0x" + "ba" * 32


class WrongCheckpointNode(NodeProxy):
    def handle_message(self, message):
        status, reply = super().handle_message(message)
        if isinstance(message, dict) and message["method"] == "rollup_getEpochs":
            for epoch in reply.get("result") or ():
                epoch["checkpoints"] = WRONG_CHECKPOINT + epoch["checkpoints"][len(WRONG_CHECKPOINT):]
        return status, reply


def run_scenario(is_control):
    with ThreeRollupDeployment("--vanguards none --window 20s") as deployment:
        WrongCheckpointNode(deployment, "rollup-1", "prover-1")
        deployment.seal_epochs(1)
        correct = deployment.get_checkpoints(1)
        claim_ids = [compute_claim_id(deployment.genesis_id, [first, *correct[1:]]) for first in (correct[0], WRONG_CHECKPOINT)]
        deployment.stop_services("rollup-3", signal_number=signal.SIGTERM)
        deployment.start_services("prover-1", *["executor-1"] * is_control)
        wait_until(lambda: "starting" in deployment.read_log("prover-1"), "the prover's metrics listener", 60)
        wait_until(lambda: deployment.get_metric("prover-1", "arbiter_prover_slots") >= is_control, "the prover's start", 60)
        deadline_ms = int(deployment.propose_wrong_claim()["deadlineMs"], 16)
        wait_until(lambda: deployment.get_counter("nowMs") > deadline_ms, "the deadline", 120)
        has_correct, has_wrong = (deployment.call_arbiter("getClaim", claim_id) is not None for claim_id in claim_ids)
        return (has_correct and not has_wrong, "the prover backs only the correct claim",
                f"it backs the correct claim = {has_correct}, and the wrong node's claim = {has_wrong}")


run_reproduction(run_scenario)
