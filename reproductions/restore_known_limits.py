#!/usr/bin/env python3
"""Reproduces one documented limit of restores and upgrades: restore_known_limits.py CASE [--control].

The cases whose names start with upgrade_ need arbiter-release-2 in PROGRAM_DIRECTORY.
"""

import signal
import sys

from lib.harness import build
from lib.reports import NODES, check_condition, poll_until
from lib.restore import AGENTS, IS_CONTROL, CustodianDeployment, UpgradedDeployment, run_reproduction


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


def check_upgrade_lost_voter():
    """The control loses the voter after the rule version has risen."""
    with UpgradedDeployment("--window 1s") as deployment:
        deployment.binary = build("arbiter")
        deployment.check_command("init", "--dir", ".", "--upgrade")
        for name in NODES if IS_CONTROL else NODES[:2]:
            deployment.stop_services(name, signal_number=signal.SIGTERM)
            deployment.start_services(name)
            deployment.wait_until_ready(name)
        poll_until(lambda: deployment.get_counter("ruleVersion") >= 3, 5)
        deployment.stop_services("node-3")
        deployment.check_command("init", "--dir", ".", "--add-node", "127.0.0.1")
        deployment.check_command("init", "--dir", ".", "--remove", "node-3")
        try:
            deployment.submit_action("signers.toml", "--deployment")
        except SystemExit as error:
            return False, "the governors can replace the lost voter", f"rule version {deployment.get_counter('ruleVersion')}; {error}"
        return True, "the governors can replace the lost voter", "the action was accepted"


CASES = {name.removeprefix("check_"): value for name, value in globals().items() if name.startswith("check_") and value.__module__ == __name__}
if len(sys.argv) < 2 or sys.argv[1] not in CASES:
    print("CASE is one of:", *CASES)
    sys.exit(2)
run_reproduction(CASES[sys.argv[1]])
