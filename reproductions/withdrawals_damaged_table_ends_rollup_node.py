#!/usr/bin/env python3
"""A rollup member whose executed blocks are damaged must execute the inputs again without an operator (F7, B6).

One bit flips in a table file under data/chain of one of three members, while it is stopped. The script restarts the
process after each exit, as the systemd unit does. --control flips no bit. --bridge damages a bridge's record instead.
"""

import sys

from lib.reports import ROLLUP_NODES, Identity
from lib.withdrawals import BRIDGES, HostsDeployment, run_reproduction


def flip_bit(path, offset):
    with open(path, "r+b") as table_file:
        table_file.seek(offset)
        value = table_file.read(1)[0]
        table_file.seek(offset)
        table_file.write(bytes([value ^ 1]))


def check_repair(is_control):
    name, store_name = ("bridge-1", "record") if "--bridge" in sys.argv else ("rollup-2", "chain")
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, *BRIDGES, "proposer-1")
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, 1000)
        deployment.wait_for_hold(withdrawal["epoch"])
        deployment.terminate_services(name)
        deployment.start_and_wait(name)  # A start moves the write-ahead log into a table file.
        deployment.terminate_services(name)
        tables = (deployment.get_data_directory(name) / store_name).glob("*.sst")
        if not is_control:
            flip_bit(max(tables, key=lambda path: path.stat().st_size), 100)

        deployment.start_services(name)
        exit_count = deployment.supervise_services([name], 30, lambda: deployment.is_ready(name))
        exit_count_after_readiness = deployment.supervise_services([name], 3)
        is_ready = deployment.is_ready(name) and exit_count_after_readiness == 0
        entries = sorted(path.name for path in deployment.get_data_directory(name).iterdir())
        return (
            is_ready,
            f"{name} is ready within 30 s",
            f"ready: {is_ready}; {exit_count} exits; data_dir has {entries}; last log line: {deployment.get_last_log_line(name)[:110]}",
        )


run_reproduction(check_repair)
