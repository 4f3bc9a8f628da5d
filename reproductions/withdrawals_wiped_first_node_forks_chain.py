#!/usr/bin/env python3
"""One emptied member of three must not acknowledge a transaction that the majority lacks (F1, F6).

A group grows from one node to three with `init --add-rollup` and `apply`. The first node still has its earlier
config.toml, whose replication.peers names "the first members": only itself. Its data directory is then emptied.
With --control it has the updated config.toml.
"""

import contextlib
import shutil

from lib.reports import ETHER, ROLLUP_NODES, Identity, check_condition, poll_until
from lib.withdrawals import HostsDeployment, run_reproduction, wait_until


def check_acknowledgement(is_control):
    with HostsDeployment(hosts="127.0.0.1") as deployment:
        deployment.start_and_wait("rollup-1")
        config_path = deployment.directory / "rollup-1/config.toml"
        earlier_config = config_path.read_text()
        for _ in ROLLUP_NODES[1:]:
            deployment.check_command("init", "--dir", str(deployment.directory), "--add-rollup", "127.0.0.1")
        deployment.load_instances()
        deployment.start_and_wait(*ROLLUP_NODES[1:])
        deployment.check_command("apply")
        check_condition(poll_until(lambda: all(deployment.get_metric(name, "arbiter_rollup_voting") for name in ROLLUP_NODES), 10), "not all three nodes vote")
        wait_until(lambda: deployment.get_counter("sealedEpoch") >= 1, "the first seal", 30)

        deployment.terminate_services("rollup-1")
        shutil.rmtree(deployment.get_data_directory("rollup-1"))
        if not is_control:
            config_path.write_text(earlier_config)
        deployment.start_services("rollup-1")
        poll_until(lambda: deployment.is_ready("rollup-1"), 20)
        withdrawal = None
        with contextlib.suppress(OSError):
            withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, ETHER)
        lacking_nodes = [name for name in ROLLUP_NODES if withdrawal and deployment.get_withdrawal(withdrawal["transactionHash"], name) is None]
        return (
            not lacking_nodes,
            "rollup-1 refuses the withdrawal, or every node has it",
            f"acknowledged: {withdrawal is not None}; rollup_getWithdrawal is null on {lacking_nodes}; sequencers: {deployment.list_sequencers()}",
        )


run_reproduction(check_acknowledgement)
