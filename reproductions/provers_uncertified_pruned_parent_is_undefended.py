#!/usr/bin/env python3
"""A bonded prover with a correct rollup node proposes nothing, and a wrong root resolves (promises C2, A13, E1).

The voters' rollup node is down, so the correct root of epoch 1 has no certificate. The prover's own node works, and has pruned that
resolved epoch, as docs/agents.md allows. The prover starts, and waits for the certificate. It opposes a wrong claim of epoch 2 only
with all S receipts, which take longer than W / 2 here. With --control the voters' node is up.
"""

import signal

from lib.harness import wait_until
from lib.reports import NODES, check_condition, make_rpc_error
from lib.tournament import NodeProxy, TournamentDeployment, run_reproduction

BLOCKS_PER_EPOCH = 60


class PruningNode(NodeProxy):
    def handle_message(self, message):
        if isinstance(message, dict) and message["method"] == "optimism_outputAtBlock" and int(message["params"][0], 16) <= BLOCKS_PER_EPOCH:
            return 200, make_rpc_error(message, -32000, "missing trie node")
        return super().handle_message(message)


class UnavailableNode(NodeProxy):
    def handle_message(self, message):
        return 503, {}


def run_scenario(is_control):
    with TournamentDeployment("--vanguards none --window 10s --executor-slots 1 --proof-cost 1s") as deployment:
        if not is_control:
            deployment.stop_services(*NODES, signal_number=signal.SIGTERM)
            UnavailableNode(deployment, "rollup-1", *NODES)
            deployment.start_services(*NODES)
        deployment.seal_epochs(2)
        deployment.propose_claim(deployment.create_bonded_identity(), deployment.genesis_id, deployment.get_checkpoints(1))
        check_condition(deployment.measure_resolution(1, 40) is not None, "epoch 1 did not resolve")
        PruningNode(deployment, "rollup-1", "prover-1")
        deployment.start_services("executor-1", "prover-1")
        wait_until(lambda: deployment.get_metric("prover-1", "arbiter_prover_slots") == 1, "the prover's executor", 40)
        deployment.propose_wrong_claim(epoch=2, parent=deployment.get_correct_claim_id(1))
        check_condition(deployment.measure_resolution(2, 60) is not None, "epoch 2 did not resolve")
        root, correct_root = deployment.call_arbiter("getEpoch", "0x2")["root"], deployment.get_checkpoints(2)[-1]
        return (
            root == correct_root,
            f"epoch 2 resolves to {correct_root}",
            f"root = {root}, the prover runs = {deployment.processes['prover-1'].poll() is None}, "
            f"it has proposed = {'backed the correct claims' in deployment.read_log('prover-1')}",
        )


run_reproduction(run_scenario)
