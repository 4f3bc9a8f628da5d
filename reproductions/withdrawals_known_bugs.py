#!/usr/bin/env python3
"""Reproduces one known bug of the rollup or the bridge. Usage: withdrawals_known_bugs.py CASE [--control]. It needs root."""

import contextlib
import sys

from lib.harness import wait_until
from lib.reports import ETHER, ROLLUP_NODES, Identity, poll_until
from lib.withdrawals import HostsDeployment, LoopDisk, enter_namespaces, run_reproduction

GUARDIAN, VALUE = ("--keystore", "admin/guardian.json"), 1000


def check_kj6(is_control):
    with contextlib.ExitStack() as disks, HostsDeployment("--blocks-per-epoch 1000 --epoch-interval 200s") as deployment:
        disk = disks.enter_context(LoopDisk(deployment.get_data_directory("rollup-2")))
        deployment.start_and_wait(*ROLLUP_NODES)
        wait_until(lambda: deployment.get_head("rollup-3") >= 15, "block 15", 30)
        deployment.stop_services("rollup-3")
        disk.take_snapshot()
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, ETHER)
        deployment.stop_services("rollup-1", "rollup-2")
        if not is_control:
            disk.restore_snapshot()
        deployment.start_services("rollup-2", "rollup-3")
        is_ready = poll_until(lambda: deployment.is_ready("rollup-2"), 20)
        is_lost = is_ready and deployment.get_withdrawal(withdrawal["transactionHash"], "rollup-2") is None
        return not is_lost, "the nodes wait, or have the acknowledged withdrawal", f"ready: {is_ready}; lost: {is_lost}"


CASES = {"KJ6": check_kj6}
if len(sys.argv) < 2 or sys.argv[1] not in CASES:
    print(f"the first argument must be one of {list(CASES)}")
    sys.exit(2)
enter_namespaces()
run_reproduction(CASES[sys.argv[1]])
