#!/usr/bin/env python3
"""A monitor must not pause the portal over correct roots while two of its three op-nodes are current.

One node keeps only the state of unresolved epochs, which docs/op-stack.md allows, and another is down when the monitor restarts.
With --control the first node keeps all state.
"""

from lib.connectors import run_reproduction
from lib.payers import OpStackDeployment, get_end_block
from lib.reports import check_condition, poll_until

VERIFICATION_TIMEOUT_S = 60


def run_case(is_control):
    with OpStackDeployment(has_portal=True, withdrawal_delay=f"{2 * VERIFICATION_TIMEOUT_S}s") as deployment:
        deployment.resolve_epochs(3)
        deployment.switch_portal()
        deployment.start_services("relayer-1", "monitor-1")
        deployment.wait_for_relay(3)
        deployment.wait_until_ready("monitor-1")
        deployment.stop_services("monitor-1")
        deployment.op_nodes[1].first_retained_block = 0 if is_control else get_end_block(2)
        deployment.op_nodes[2].is_down = True
        deployment.start_services("monitor-1")
        deployment.resolve_epochs(4)
        check_condition(all(deployment.is_root_correct(epoch) for epoch in range(1, 5)), "a root is wrong")
        is_paused = poll_until(deployment.is_portal_paused, VERIFICATION_TIMEOUT_S + 10)
        print(*(line for line in deployment.read_log("monitor-1").splitlines() if "wrong_root_on_l1" in line), sep="\n")
        return not is_paused, "no pause, because every root is correct and settlement continues", "the portal is paused" if is_paused else "no pause"


run_reproduction(run_case)
