#!/usr/bin/env python3
"""A rollup node whose chain contradicts a seal must keep raising ArbiterRollupNodeDisagrees, and seal nothing (F9).

The nodes continue from file copies with `promote --accept-data-loss`. The copies lack a withdrawal of a sealed epoch,
so every node reports the disagreement and sealing stops. Each node is then restarted. --control restarts none.
"""

import shutil
import time

from lib.reports import ETHER, ROLLUP_NODES, Identity, check_condition
from lib.withdrawals import BLOCKS_PER_EPOCH, HostsDeployment, run_reproduction, wait_until


def list_disagreeing_nodes(deployment):
    return [name for name in ROLLUP_NODES if deployment.get_metric(name, "arbiter_rollup_disagreement") > 0]


def check_alert(is_control):
    expected = "every node keeps arbiter_rollup_disagreement at 1, and no further epoch is sealed"
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, "proposer-1")
        deployment.terminate_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES:
            shutil.copytree(deployment.get_data_directory(name), deployment.directory / f"{name}.backup")
        deployment.start_and_wait(*ROLLUP_NODES)
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, ETHER)
        wait_until(lambda: deployment.get_counter("resolvedEpoch") > withdrawal["epoch"] + 1, "resolution of two later epochs", 40)

        deployment.stop_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES:
            shutil.rmtree(deployment.get_data_directory(name))
            (deployment.directory / f"{name}.backup").rename(deployment.get_data_directory(name))
        deployment.start_services(*ROLLUP_NODES)
        wait_until(lambda: all(deployment.get_readiness(name)[0] for name in ROLLUP_NODES), "start of the rollup nodes", 30)
        time.sleep(1)
        sealed_epoch = deployment.get_counter("sealedEpoch")
        promotion = deployment.run_command("rollup", "promote", "--accept-data-loss", *deployment.get_admin_flags("rollup-1"))
        if promotion.returncode != 0:
            return True, expected, f"promote refuses to contradict a seal: {promotion.stderr.strip()}"
        time.sleep(2 * sealed_epoch + 6)  # The new chain passes the last sealed block at two seconds per epoch.
        check_condition(len(list_disagreeing_nodes(deployment)) == 3, "the nodes report no disagreement before their restart")

        for name in () if is_control else ROLLUP_NODES:
            deployment.terminate_services(name)
            deployment.start_services(name)
            time.sleep(3)
        time.sleep(4)
        disagreeing_nodes, last_sealed_epoch = list_disagreeing_nodes(deployment), deployment.get_counter("sealedEpoch")
        resolved = deployment.call_arbiter("getRoot", hex(withdrawal["epoch"] + 1))
        is_produced = deployment.get_head("rollup-1") >= (withdrawal["epoch"] + 1) * BLOCKS_PER_EPOCH
        has_resolved_root = is_produced and deployment.get_checkpoints(withdrawal["epoch"] + 1)[-1] == resolved["root"]
        return (
            len(disagreeing_nodes) == 3 and last_sealed_epoch == sealed_epoch,
            expected,
            f"disagreeing nodes: {disagreeing_nodes}; sealed epoch went from {sealed_epoch} to {last_sealed_epoch}; "
            f"the chain has the resolved root of epoch {withdrawal['epoch'] + 1}: {has_resolved_root}",
        )


run_reproduction(check_alert)
