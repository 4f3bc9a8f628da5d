#!/usr/bin/env python3
"""Step 7 of the restore in backup.md adds a returning bridge's releases to the arbiter's list (G1).

bridge-1 is down while bridge-2 pays a withdrawal and the guardian denies all epochs. bridge-2 is unreachable during the restore, which takes the
denial from operator-record.json. With --control nothing is denied.
"""

from lib.records import RecordsDeployment, describe_result
from lib.restore import IS_CONTROL, run_reproduction
from lib.runbooks import GUARDIAN, pay_withdrawal, terminate_services


def run_case():
    with RecordsDeployment() as deployment:
        deployment.start_settlement("bridge-1", "bridge-2")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.wait_until_ready("bridge-1", "bridge-2")
        deployment.save_backup()
        terminate_services(deployment, "bridge-1")
        pay_withdrawal(deployment, "bridge-2")
        last_epoch = deployment.get_counter("resolvedEpoch")
        if not IS_CONTROL:
            deployment.check_command("bridge", "deny", *GUARDIAN, "--all")
        deployment.stop_all()

        deployment.restore_cluster(*deployment.copy_record("bridge-1"))
        deployment.start_settlement("bridge-1")
        deployment.wait_for_counter("resolvedEpoch", last_epoch + 1)
        result = deployment.run_command("bridge", "import", *GUARDIAN, "--from-bridge", "bridge-2/config.toml")
        if "restore it with this bridge's record" in result.stderr:
            deployment.save_backup()
            deployment.stop_all()
            deployment.restore_cluster(*deployment.copy_record("bridge-1"), *deployment.copy_record("bridge-2"))
        release_count = deployment.get_counter("releaseCount")
        return release_count == 1, "the arbiter lists the paid withdrawal", f"{release_count} releases; {describe_result(result)}"


run_reproduction(run_case)
