#!/usr/bin/env python3
"""Rollup nodes that lack a sealed block must wait for the node that has it (docs/recovery.md, rollbacks, condition 4; F1, F6).

rollup-3 is cut off from the other rollup nodes. rollup-1 and rollup-2 acknowledge a withdrawal, whose epoch is sealed,
resolved and paid. rollup-1 then stops, rollup-2 starts from a volume snapshot, and the partition ends.
With --control rollup-3 is restarted before that, which is the only case that the guard covers. The script needs root.
"""

import contextlib

from lib.reports import ETHER, ROLLUP_NODES, Identity, poll_until
from lib.withdrawals import LoopDisk, PartitionableDeployment, enter_namespaces, run_reproduction


def check_withdrawal_survives(is_control):
    with contextlib.ExitStack() as disks, PartitionableDeployment() as deployment:
        disk = disks.enter_context(LoopDisk(deployment.get_data_directory("rollup-2")))
        deployment.start_and_wait(*ROLLUP_NODES, "bridge-1", "proposer-1")
        deployment.isolate_rollup_node("rollup-3")
        disk.take_snapshot()
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, 10 * ETHER)
        deployment.wait_for_hold(withdrawal["epoch"], ["bridge-1"])
        deployment.call_service("bridge-1", "bridge_claimWithdrawal", deployment.build_claim(withdrawal))

        deployment.stop_services("rollup-1", "rollup-2")
        disk.restore_snapshot()
        deployment.start_services("rollup-2")
        if is_control:
            deployment.stop_services("rollup-3")
            deployment.start_services("rollup-3")
        deployment.heal_partition()
        has_sequencer = poll_until(lambda: deployment.list_sequencers(ROLLUP_NODES[1:]), 25)
        if not has_sequencer:
            deployment.start_services("rollup-1")
        deployment.wait_until_ready(*ROLLUP_NODES[1:])

        lacking_nodes = [name for name in ROLLUP_NODES[1:] if deployment.get_withdrawal(withdrawal["transactionHash"], name) is None]
        balance = int(deployment.call_service("rollup-2", "eth_getBalance", deployment.user.address, "latest"), 16) // ETHER
        return (
            not lacking_nodes and balance == 0,
            "the nodes wait for rollup-1, and then have the paid withdrawal and a sender's balance of 0 ETH",
            f"a sequencer was elected without rollup-1: {has_sequencer}; rollup_getWithdrawal is null on {lacking_nodes}; "
            f"the sender's balance is {balance} ETH",
        )


enter_namespaces()
run_reproduction(check_withdrawal_survives)
