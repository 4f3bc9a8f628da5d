#!/usr/bin/env python3
"""With one of three rollup nodes down, `arbiter withdrawal status` must still say that a transaction has started no withdrawal.

That is the documented step after a `withdrawal start` that ended with outcome_unknown. --control keeps all nodes running.
"""

from lib.connectors import run_reproduction
from lib.harness import wait_until
from lib.reports import ROLLUP_NODES, check_condition, generate_hash
from lib.withdrawals import HostsDeployment

RUN_COUNT = 10


def run_case(is_control):
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES)
        wait_until(deployment.list_sequencers, "a sequencer", 30)
        follower = next(name for name in ROLLUP_NODES if name not in deployment.list_sequencers())
        if not is_control:
            deployment.stop_services(follower)
        transaction_hash = generate_hash()
        for name in set(ROLLUP_NODES) - {follower}:
            check_condition(deployment.call_service(name, "eth_getTransactionReceipt", transaction_hash) is None, f"{name} has a receipt")
        errors = [deployment.run_command("withdrawal", "status", transaction_hash).stderr for _ in range(RUN_COUNT)]
        undecided = [error for error in errors if "has no withdrawal with this hash" not in error]
        return (
            not undecided,
            "each run says that there is no such withdrawal, as two healthy nodes of three do",
            f"{len(undecided)} of {RUN_COUNT} runs gave another error: {undecided[:1]}",
        )


run_reproduction(run_case)
