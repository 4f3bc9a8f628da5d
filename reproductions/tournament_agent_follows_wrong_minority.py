#!/usr/bin/env python3
"""An honest vanguard forfeits its bond to one wrong rollup node, although the correct claim is endorsed (E2, K1; known bug KD9).

The agent lists three nodes: rollup-1 reports one wrong checkpoint through a proxy, rollup-2 is correct, and rollup-3 is down.
The agent restarts in the second half of the window, and already backs the endorsed correct claim. Four older claims of one attacker
hide that claim from arbiter_getEpochs, so the agent does not prefer it, and follows the first node in its list.
With --control the attacker has three claims, so the correct one is listed.
"""

import signal

from lib.harness import wait_until
from lib.reports import corrupt_checkpoints, poll_until
from lib.tournament import NodeProxy, ThreeRollupDeployment, run_reproduction

WINDOW_MS = 8000


class WrongNode(NodeProxy):
    def handle_message(self, message):
        status, reply = super().handle_message(message)
        if isinstance(message, dict) and message["method"] == "rollup_getEpochs":
            for epoch in reply.get("result") or ():
                epoch["checkpoints"] = "0x" + "ba" * 32 + epoch["checkpoints"][66:]
        return status, reply


def run_scenario(is_control):
    with ThreeRollupDeployment(f"--window {WINDOW_MS}ms") as deployment:
        WrongNode(deployment, "rollup-1", "proposer-1")
        deployment.seal_epochs(1)
        attacker, address = deployment.create_bonded_identity(), deployment.instances["proposer-1"]["signer"]
        for _ in range(3 if is_control else 4):
            result = deployment.propose_claim(attacker, deployment.genesis_id, corrupt_checkpoints(deployment.get_checkpoints(1), 7))
        deployment.start_services("proposer-1")
        deployment.wait_until_ready("proposer-1")
        wait_until(lambda: deployment.get_counter("nowMs") > int(result["deadlineMs"], 16) - WINDOW_MS // 2, "half of the window", 30)
        deployment.stop_services("proposer-1", "rollup-3", signal_number=signal.SIGTERM)
        deployment.start_services("proposer-1")
        poll_until(lambda: deployment.call_arbiter("getAccount", address)["pendingProposals"] != "0x1", 8)
        deployment.start_services("executor-1", "prover-1")
        deployment.check_roots(1)
        account = deployment.call_arbiter("getAccount", address)
        return (
            not account["eliminated"],
            "the honest proposer keeps its bond",
            f"eliminated = {account['eliminated']}, balance = {int(account['balance'], 16)} wei",
        )


run_reproduction(run_scenario)
