#!/usr/bin/env python3
"""A restore from the backup that precedes an upgrade must accept the file of every later governance action.

Action 1 needs rule version 3, and action 2 revokes the executor's key. With --control the backup follows the upgrade.
It needs arbiter-release-2 in PROGRAM_DIRECTORY.
"""

from lib.reports import generate_hash
from lib.restore import IS_CONTROL, UpgradedDeployment, run_reproduction


def run_case():
    with UpgradedDeployment("--window 1s") as deployment:
        deployment.save_backup()
        deployment.upgrade_services()
        if IS_CONTROL:
            deployment.save_backup()
        deployment.submit_action("spent.toml", "--spent", generate_hash())
        deployment.submit_action("revoke.toml", "--revoke", deployment.instances["executor-1"]["signer"])
        deployment.stop_all()
        result = deployment.run_restore("--no-bridge", "--governance", "spent.toml", "--governance", "revoke.toml")
        return result.returncode == 0, "the restore accepts both files", f"exit status {result.returncode} {result.stderr.strip()}"


run_reproduction(run_case)
