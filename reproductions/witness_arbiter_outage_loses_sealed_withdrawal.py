#!/usr/bin/env python3
"""Rollup nodes that lack a sealed block must wait for the node that has it (docs/recovery.md, rollbacks, condition 4; F1).

This is withdrawals-1 during an outage of the arbiter. Host 3 is cut off. Hosts 1 and 2 acknowledge a withdrawal, which is sealed and paid.
Host 1 and node-3 stop, and rollup-2 starts from a volume snapshot. node-2 keeps running, and has the seal. The partition ends 7 s later.
With --control node-1 keeps running, so that the replicas have a majority throughout.
With --keep-third-replica the outage ends with the partition, and the two groups' elections race. The script needs root.
"""

import contextlib
import signal
import sys
import time

from lib.reports import ROLLUP_NODES
from lib.withdrawals import LoopDisk, enter_namespaces, run_reproduction
from lib.witness import HostPartitionDeployment


def check_withdrawal_survives(is_control):
    with contextlib.ExitStack() as disks, HostPartitionDeployment() as deployment:
        disk = disks.enter_context(LoopDisk(deployment.get_data_directory("rollup-2")))
        deployment.start_and_wait(*ROLLUP_NODES, "bridge-2", "proposer-1")
        deployment.check_command("rollup", "promote", *deployment.get_admin_flags("rollup-1"))
        deployment.send_signal(signal.SIGSTOP, "rollup-2", "rollup-1")  # No block may follow the partition before the snapshot.
        deployment.isolate_third_host()
        disk.take_snapshot()
        deployment.send_signal(signal.SIGCONT, "rollup-1", "rollup-2")
        withdrawal = deployment.pay_withdrawal()

        deployment.stop_services("rollup-1", "rollup-2", *(() if is_control else ("node-1",)))
        if "--keep-third-replica" not in sys.argv:
            deployment.stop_services("node-3")
        disk.restore_snapshot()
        deployment.start_services("rollup-2")
        time.sleep(7)
        deployment.heal_partition()
        return deployment.check_paid_withdrawal(withdrawal)


enter_namespaces()
run_reproduction(check_withdrawal_survives)
