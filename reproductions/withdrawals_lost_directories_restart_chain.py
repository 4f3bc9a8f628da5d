#!/usr/bin/env python3
"""After a majority's directories are lost, the rollup nodes must wait for `promote --accept-data-loss` (F10).

A user withdraws the whole balance, and is paid. All three nodes then start with empty directories, for example because
their volumes are not mounted. The user withdraws again. With --control only two directories are empty.
"""

from lib.reports import ETHER, ROLLUP_NODES, Identity, poll_until
from lib.withdrawals import HostsDeployment, run_reproduction


def check_nodes_wait(is_control):
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, "bridge-1", "proposer-1", "monitor-1")
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, 10 * ETHER)
        deployment.wait_for_hold(withdrawal["epoch"] + 1, ["bridge-1"])
        deployment.check_command("withdrawal", "claim", "--wait", "--timeout", "30s", withdrawal["hash"])

        deployment.stop_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES[:2] if is_control else ROLLUP_NODES:
            data_directory = deployment.get_data_directory(name)
            data_directory.rename(data_directory.with_name("data.unmounted"))
        deployment.start_services(*ROLLUP_NODES)
        is_ready = poll_until(lambda: all(map(deployment.is_ready, ROLLUP_NODES)), 10)
        second = deployment.run_command("withdrawal", "start", "--keystore", "admin/user.json", "--amount", "9ETH", "--timeout", "15s")
        is_paused = poll_until(lambda: deployment.call_arbiter("getSummary")["bridge"]["paused"], 20 if is_ready else 0)
        return (
            second.returncode != 0 and not is_paused,
            "the nodes acknowledge no second withdrawal of the spent balance, and the bridge is not paused",
            f"nodes ready: {is_ready}; `withdrawal start --amount 9ETH` exits {second.returncode}; bridge paused: {is_paused}",
        )


run_reproduction(check_nodes_wait)
