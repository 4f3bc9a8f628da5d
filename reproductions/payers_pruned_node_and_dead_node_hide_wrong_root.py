#!/usr/bin/env python3
"""A monitor must detect a wrong root that two of its three op-nodes contradict.

One node has pruned epoch 1, which docs/op-stack.md allows, and another is down when a new monitor starts. A vanguard then gets a wrong
root of epoch 4 resolved while no honest agent runs. With --control the first node keeps all state.
"""

from lib.connectors import decrypt_keystore, run_reproduction
from lib.harness import wait_until
from lib.payers import OpStackDeployment, get_end_block
from lib.reports import corrupt_checkpoints, poll_until


def run_case(is_control):
    with OpStackDeployment() as deployment:
        deployment.resolve_epochs(3)
        deployment.stop_services("proposer-1")
        deployment.op_nodes[1].first_retained_block = 0 if is_control else get_end_block(1) + 1
        deployment.op_nodes[2].is_down = True
        deployment.start_services("monitor-1")

        deployment.finalize_epochs(4)
        wait_until(lambda: deployment.get_counter("sealedEpoch") == 4, "the seal of epoch 4")
        deployment.propose_claim(
            decrypt_keystore(deployment.directory / "proposer-1/key.json"),
            deployment.call_arbiter("getRoot", "0x3")["claimId"],
            corrupt_checkpoints(deployment.get_checkpoints(4), 1),
        )
        wait_until(lambda: deployment.get_counter("resolvedEpoch") == 4, "the resolution of the wrong root")
        is_paused = poll_until(lambda: deployment.call_arbiter("getSummary")["bridge"]["paused"], 20)
        alert = deployment.get_metric("monitor-1", 'arbiter_monitor_alert{alert="wrong_root_resolved"}')
        print("readiness of the monitor:", deployment.get_readiness("monitor-1"))
        return is_paused, "a pause and the alert wrong_root_resolved", f"paused: {is_paused}, alert: {alert:g}"


run_reproduction(run_case)
