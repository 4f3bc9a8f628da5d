#!/usr/bin/env python3
"""An executor with one rollup node ends each guest's download after about 8 s, so an outside prover never gets a receipt (E13, A17).

The only node is correct, and a proxy sends each witness at a constant rate within TRANSFER_S. The executor takes that node for a slow
minority, discards the data, and starts again. With --control the transfer takes 2 s.
"""

import time

from lib.reports import corrupt_checkpoints, poll_until
from lib.tournament import NodeProxy, TournamentDeployment, run_reproduction

TRANSFER_S, CHUNK_COUNT, TIMEOUT_S = 12, 120, 40


class SlowLink(NodeProxy):
    def __init__(self, *arguments, transfer_s):
        super().__init__(*arguments)
        self.started_count = self.finished_count = 0

        class SlowHandler(self.RequestHandlerClass):
            def send_reply(self, status, body):
                if status != 200 or "witness" not in self.path:
                    return super().send_reply(status, body)
                self.server.started_count += 1
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                for index in range(CHUNK_COUNT):
                    time.sleep(transfer_s / CHUNK_COUNT)
                    self.wfile.write(body[len(body) * index // CHUNK_COUNT : len(body) * (index + 1) // CHUNK_COUNT])
                self.server.finished_count += 1

        self.RequestHandlerClass = SlowHandler


def run_scenario(is_control):
    with TournamentDeployment("--open-executors true --executor-slots 1 --window 8s") as deployment:
        deployment.create_outside_prover()
        link = SlowLink(deployment, "rollup-1", "executor-1", transfer_s=2 if is_control else TRANSFER_S)
        deployment.seal_epochs(1)
        deployment.start_services("executor-1")
        deployment.wait_until_ready("executor-1")
        attacker = deployment.create_bonded_identity()
        deployment.propose_claim(attacker, deployment.genesis_id, corrupt_checkpoints(deployment.get_checkpoints(1), 7))
        for name in ("proposer-1", "outsider"):
            deployment.start_services(name)
            deployment.wait_until_ready(name)
        is_eliminated = poll_until(lambda: deployment.is_eliminated(attacker.address), TIMEOUT_S)
        has_logged_cause = "the others are too slow" in deployment.read_log("outsider") + deployment.read_log("executor-1")
        return (
            is_eliminated,
            "the outside prover eliminates the attacker after one download and one proof",
            f"eliminated = {is_eliminated}, downloads started = {link.started_count}, finished = {link.finished_count}, "
            f"'the others are too slow' is logged = {has_logged_cause}",
        )


run_reproduction(run_scenario)
