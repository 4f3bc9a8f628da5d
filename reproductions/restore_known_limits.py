#!/usr/bin/env python3
"""Reproduces one documented limit of restores: restore_known_limits.py CASE [--control]."""

import sys

from lib.reports import check_condition
from lib.restore import AGENTS, IS_CONTROL, CustodianDeployment, run_reproduction


def restore_cluster(deployment, *flags, **options):
    deployment.stop_all()
    check_condition(deployment.run_restore("--no-bridge", *flags, **options).returncode == 0, "the restore refused")
    deployment.start_replicas()


def check_undone_elimination():
    """The control takes another backup after the elimination."""
    with CustodianDeployment("--window 30s") as deployment:
        deployment.seal_epochs(1)
        attacker = deployment.propose_wrong_claim()["sender"]
        deployment.save_backup()
        depositor = deployment.create_bonded_identity().address
        deployment.start_services(*AGENTS)
        deployment.wait_for_counter("payoutCount", 2)
        if IS_CONTROL:
            deployment.save_backup()
        restore_cluster(deployment)
        is_eliminated, balance = deployment.is_eliminated(attacker), int(deployment.call_arbiter("getAccount", depositor)["balance"], 16)
        return is_eliminated and balance > 0, "the elimination and the deposit stand", f"eliminated: {is_eliminated}; deposited balance {balance}"


CASES = {name.removeprefix("check_"): value for name, value in globals().items() if name.startswith("check_") and value.__module__ == __name__}
if len(sys.argv) < 2 or sys.argv[1] not in CASES:
    print("CASE is one of:", *CASES)
    sys.exit(2)
run_reproduction(CASES[sys.argv[1]])
