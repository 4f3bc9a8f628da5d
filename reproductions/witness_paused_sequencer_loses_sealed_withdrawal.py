#!/usr/bin/env python3
"""A rolled-back rollup node must not help a former sequencer to replace sealed blocks (docs/recovery.md, rollbacks, condition 4; F1).

The sequencer rollup-3 is paused and receives no packets, as a suspended virtual machine. A snapshot of the volume of rollup-2 precedes the next
election. rollup-1 and rollup-2 acknowledge a withdrawal, which is sealed and paid. rollup-1 stops, rollup-2 starts from the snapshot, and
rollup-3 resumes. The replicas run throughout. With --control rollup-3 resumes 4 s before its network, and so steps down. The script needs root.
"""

import contextlib
import signal
import time

from lib.reports import ROLLUP_NODES
from lib.withdrawals import LoopDisk, enter_namespaces, run_reproduction, wait_until
from lib.witness import HostPartitionDeployment


def check_withdrawal_survives(is_control):
    with contextlib.ExitStack() as disks, HostPartitionDeployment() as deployment:
        disk = disks.enter_context(LoopDisk(deployment.get_data_directory("rollup-2")))
        deployment.start_and_wait(*ROLLUP_NODES, "bridge-2", "proposer-1")
        deployment.check_command("rollup", "promote", *deployment.get_admin_flags("rollup-3"))
        wait_until(lambda: deployment.list_sequencers() == ["rollup-3"], "rollup-3 as the sequencer", 10)
        deployment.send_signal(signal.SIGSTOP, *reversed(ROLLUP_NODES))  # The others only wait for the snapshot, which is slow on a busy machine.
        deployment.isolate_rollup_node("rollup-3")
        disk.take_snapshot()
        deployment.send_signal(signal.SIGCONT, "rollup-1", "rollup-2")
        withdrawal = deployment.pay_withdrawal()

        deployment.stop_services("rollup-1", "rollup-2")
        disk.restore_snapshot()
        deployment.start_services("rollup-2")
        if is_control:
            deployment.send_signal(signal.SIGCONT, "rollup-3")
        time.sleep(4)
        deployment.heal_partition()
        deployment.send_signal(signal.SIGCONT, "rollup-3")
        time.sleep(3)
        return deployment.check_paid_withdrawal(withdrawal)


enter_namespaces()
run_reproduction(check_withdrawal_survives)
