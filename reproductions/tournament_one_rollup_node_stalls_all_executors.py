#!/usr/bin/env python3
"""One faulty rollup node of three stalls a dispute on every executor without a time limit (promises K1, E15, A17).

A proxy makes rollup-3 faulty: it reports a head block that is ahead of the chain, so each executor asks for the next segment
early, and only this node answers. It sends that one response at 10 bytes a second without end, and answers all else correctly.
A later job for this segment waits for the prefetch for as long as bytes arrive, and never asks a correct node.
The faulty node is the last in every executor's list. The timeout exceeds the minute after which a prover tries other executors.
With --control the proxy changes nothing but the reported witness size.
"""

import json
import sys
import time

from lib.harness import wait_until
from lib.reports import poll_until
from lib.tournament import NodeProxy, ThreeRollupDeployment, run_reproduction

EXECUTORS = ("executor-1", "executor-2", "executor-3")
TIMEOUT_S = 240 if "--long" in sys.argv else 80


class FaultyNode(NodeProxy):
    def __init__(self, *arguments, is_faulty):
        super().__init__(*arguments)
        self.is_faulty, self.slow_requests = is_faulty, []

        class SlowHandler(self.RequestHandlerClass):
            def send_reply(self, status, body):
                if not (is_faulty and status == 404 and self.path.startswith("/v1/segments/")):
                    return super().send_reply(status, body)
                self.server.slow_requests.append(self.path)
                self.send_response(200)
                self.send_header("Content-Length", "100000")
                self.end_headers()
                for _ in range(100_000):
                    self.wfile.write(b"\x00")
                    time.sleep(0.1)

        self.RequestHandlerClass = SlowHandler

    def handle_get(self, path):
        status, body = super().handle_get(path)
        if path != "/v1/availability" or status != 200:
            return status, body
        # A chain of full size has this witnessSize anyway. An executor prefetches nothing for a smaller one.
        availability = {**json.loads(body), "witnessSize": hex(1 << 20)}
        return 200, json.dumps({**availability, "headBlock": hex(10**6)} if self.is_faulty else availability).encode()


def run_scenario(is_control):
    with ThreeRollupDeployment("--executors 3 --executor-slots 1 --proof-cost 500ms --window 5s") as deployment:
        faulty_node = FaultyNode(deployment, "rollup-3", *EXECUTORS, is_faulty=not is_control)
        deployment.seal_epochs(1)
        deployment.start_services(*EXECUTORS)
        for name in EXECUTORS:
            wait_until(lambda: deployment.is_ready(name), f"readiness of {name}", 20)
        poll_until(lambda: is_control or len(faulty_node.slow_requests) >= len(EXECUTORS), 5)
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
