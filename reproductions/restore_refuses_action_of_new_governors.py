#!/usr/bin/env python3
"""A restore must accept the file of every governance action after the source, also across a change of the governors.

After the backup, action 1 replaces governor-1 with governor-4 and takes effect. Then governor-3 and governor-4 revoke the
executor's key. With --control, governor-2 and governor-3 sign that revocation.
"""

from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 2s") as deployment:
        deployment.save_backup()
        deployment.check_command("keys", "new", "--random-password", "--keystore", "admin/governor-4.json")
        governors = ",".join(deployment.get_key_address(f"admin/governor-{number}.json") for number in (2, 3, 4))
        deployment.submit_action("governors.toml", "--governors", governors)
        deployment.wait_for_changes()
        deployment.submit_action("revoke.toml", "--revoke", deployment.instances["executor-1"]["signer"], governor_numbers=(2, 3) if IS_CONTROL else (3, 4))
        deployment.stop_all()
        result = deployment.run_restore("--no-bridge", "--governance", "governors.toml", "--governance", "revoke.toml")
        return result.returncode == 0, "the restore accepts both files", f"exit status {result.returncode} {result.stderr.strip()}"


run_reproduction(run_case)
