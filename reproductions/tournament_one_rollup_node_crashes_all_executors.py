#!/usr/bin/env python3
"""One faulty rollup node of three crashes every executor, at each start, so no dispute ends (promises K1, E15, A17).

A proxy makes rollup-3 faulty: it reports a head block that is ahead of the chain, and answers the requests for data that does not
exist yet with a ledger of one byte and a segment with one transfer. It is the last node in every executor's list.
An executor prefetches up to the highest head that any node reports, and applies the unverified transfers to the unverified ledger.
The script restarts each executor that exits, as systemd would. With --control the proxy changes nothing.
"""

import json
import re
import time

from lib.reports import encode_rlp
from lib.tournament import NodeProxy, ThreeRollupDeployment, run_reproduction

EXECUTORS, SEGMENT_COUNT, TIMEOUT_S = ("executor-1", "executor-2", "executor-3"), 10, 30
PARENT_BLOCK, BODY = [0] + [bytes(32)] * 7, [[], bytes(12)]
INVENTED_OBJECTS = {"ledgers": b"\x00", "segments": encode_rlp([PARENT_BLOCK, [], [BODY], []]), "segment-hashes": bytes(32 * SEGMENT_COUNT)}


class FaultyNode(NodeProxy):
    is_faulty = False

    def handle_get(self, path):
        status, body = super().handle_get(path)
        object_kind = path.split("/")[2]
        if self.is_faulty and object_kind == "availability" and status == 200:
            # A chain of full size has this witnessSize anyway. An executor prefetches nothing for a smaller one.
            return 200, json.dumps({**json.loads(body), "headBlock": hex(10**6), "witnessSize": hex(1 << 20)}).encode()
        if self.is_faulty and status == 404 and object_kind in INVENTED_OBJECTS:
            return 200, INVENTED_OBJECTS[object_kind]
        return status, body


def run_scenario(is_control):
    with ThreeRollupDeployment("--executors 3 --executor-slots 1 --proof-cost 3s --window 6s") as deployment:
        faulty_node = FaultyNode(deployment, "rollup-3", *EXECUTORS)
        deployment.seal_epochs(1)
        deployment.start_services(*EXECUTORS)
        deployment.wait_until_ready(*EXECUTORS)
        deployment.propose_wrong_claim()
        faulty_node.is_faulty = not is_control
        deployment.start_services("proposer-1", "prover-1")

        start_time, exit_counts = time.monotonic(), dict.fromkeys(EXECUTORS, 0)
        while time.monotonic() - start_time < TIMEOUT_S and deployment.get_counter("resolvedEpoch") < 1:
            time.sleep(1)
            for name in EXECUTORS:
                if deployment.processes[name].poll() is not None:
                    exit_counts[name] += 1
                    deployment.start_services(name)
        is_resolved = deployment.get_counter("resolvedEpoch") >= 1
        panic_lines = re.findall(r"(?m)^panic: .*|(?<=/)\w+\.go:\d+", deployment.read_log("executor-1"))[:5]
        return (
            is_resolved and not any(exit_counts.values()),
            "no executor exits, and epoch 1 resolves within W + 1 x P (W = 6 s, P = 3 s)",
            f"after {time.monotonic() - start_time:.0f} s: resolved = {is_resolved}, exits = {exit_counts} {' '.join(panic_lines)}",
        )


run_reproduction(run_scenario)
