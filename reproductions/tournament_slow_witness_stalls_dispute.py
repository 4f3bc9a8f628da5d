#!/usr/bin/env python3
"""One rollup node that sends witnesses at 10 bytes a second stalls a dispute (promises K1, E15, A17).

A proxy makes rollup-1 faulty, which is the first in every executor's list. With --control the proxy changes nothing.
"""

import time

from lib.harness import wait_until
from lib.tournament import NodeProxy, ThreeRollupDeployment, run_reproduction

EXECUTORS = ("executor-1", "executor-2", "executor-3")
TIMEOUT_S = 30


class FaultyNode(NodeProxy):
    def __init__(self, *arguments, is_faulty):
        super().__init__(*arguments)

        class SlowHandler(self.RequestHandlerClass):
            def send_reply(self, status, body):
                if not (is_faulty and self.path.startswith("/v1/witnesses/")):
                    return super().send_reply(status, body)
                self.send_response(200)
                self.send_header("Content-Length", "100000")
                self.end_headers()
                for _ in range(100_000):
                    self.wfile.write(b"\x00")
                    time.sleep(0.1)

        self.RequestHandlerClass = SlowHandler


def run_scenario(is_control):
    with ThreeRollupDeployment("--executors 3 --executor-slots 1 --proof-cost 500ms --window 5s") as deployment:
        FaultyNode(deployment, "rollup-1", *EXECUTORS, is_faulty=not is_control)
        deployment.seal_epochs(1)
        deployment.start_services(*EXECUTORS)
        for name in EXECUTORS:
            wait_until(lambda: deployment.is_ready(name), f"readiness of {name}", 20)
        deployment.seal_epochs(2)
        deployment.start_services("proposer-1")
        deployment.wait_until_ready("proposer-1")
        deployment.propose_wrong_claim(epoch=2, parent=deployment.get_correct_claim_id(1), segment=0)
        deployment.start_services("prover-1")

        duration = deployment.measure_resolution(2, TIMEOUT_S)
        state = (
            f"busy slots = {[int(deployment.get_metric(name, 'arbiter_executor_busy_slots')) for name in EXECUTORS]}, "
            f"/readyz of the prover and the executors = {[deployment.get_readiness(name)[0] for name in ('prover-1', *EXECUTORS)]}"
        )
        return (
            duration is not None,
            "epoch 2 resolves within W + 1 x P (W = 5 s, P = 0.5 s), from the data of the two correct nodes",
            (f"resolved after {duration:.1f} s; " if duration is not None else f"unresolved after {TIMEOUT_S} s; ") + state,
        )


run_reproduction(run_scenario)
