#!/usr/bin/env python3
"""`rollup promote --accept-data-loss` must continue from the best copy among the nodes that answer (F10).

Two nodes start from older backups. The third has executed an acknowledged withdrawal, but has lost the file
data/log/manifest. All three answer. With --control that file is damaged instead of missing.
"""

import shutil
import time

from lib.reports import ETHER, ROLLUP_NODES, Identity
from lib.withdrawals import HostsDeployment, run_reproduction, wait_until


def check_best_copy(is_control):
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES)
        deployment.terminate_services(*ROLLUP_NODES[:2])
        for name in ROLLUP_NODES[:2]:
            shutil.copytree(deployment.get_data_directory(name), deployment.directory / f"{name}.backup")
        deployment.start_and_wait(*ROLLUP_NODES[:2])
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, ETHER, node="rollup-3")
        wait_until(lambda: deployment.get_counter("sealedEpoch") >= withdrawal["epoch"], "the seal of the withdrawal's epoch", 30)

        deployment.stop_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES[:2]:
            shutil.rmtree(deployment.get_data_directory(name))
            (deployment.directory / f"{name}.backup").rename(deployment.get_data_directory(name))
        manifest = deployment.get_data_directory("rollup-3") / "log/manifest"
        manifest.write_bytes(bytes(8)) if is_control else manifest.unlink()
        deployment.start_services(*ROLLUP_NODES)
        wait_until(lambda: all("majority" in deployment.get_readiness(name)[1] for name in ROLLUP_NODES), "start of the rollup nodes", 30)
        time.sleep(1)
        heads = [deployment.get_head(name) for name in ROLLUP_NODES]
        deployment.check_command("rollup", "promote", "--accept-data-loss", *deployment.get_admin_flags("rollup-3"))
        deployment.wait_until_ready(*ROLLUP_NODES)
        lacking_nodes = [name for name in ROLLUP_NODES if deployment.get_withdrawal(withdrawal["transactionHash"], name) is None]
        return (
            not lacking_nodes,
            "every node has the withdrawal, which rollup-3 had executed",
            f"the heads before the command were {heads}; rollup_getWithdrawal is null on {lacking_nodes}",
        )


run_reproduction(check_best_copy)
