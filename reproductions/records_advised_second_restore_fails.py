#!/usr/bin/env python3
"""When `bridge import` says "restore it with this bridge's record", that restore succeeds (J20).

bridge-1 is down while bridge-2 pays a bond. bridge-2 is unreachable during the first restore. The restored cluster settles.
The second restore gets both records and the backup of step 9. With --control its source is the first restore's.
"""

from lib.records import RecordsDeployment, describe_result
from lib.reports import check_condition
from lib.restore import IS_CONTROL, run_reproduction
from lib.runbooks import GUARDIAN, terminate_services


def run_case():
    with RecordsDeployment() as deployment:
        paid = deployment.create_bonded_identity()
        deployment.start_services("bridge-1", "bridge-2")
        deployment.wait_until_ready("bridge-1", "bridge-2")
        deployment.save_backup()
        terminate_services(deployment, "bridge-1")
        deployment.withdraw_bond(paid)
        deployment.wait_for_record("bridge-2")
        deployment.stop_all()

        deployment.restore_cluster(*deployment.copy_record("bridge-1"))
        deployment.start_settlement("bridge-1")
        deployment.wait_for_counter("resolvedEpoch", 2)
        deployment.wait_for_record("bridge-1")
        deployment.save_backup("new.backup")
        imported = deployment.run_command("bridge", "import", *GUARDIAN, "--from-bridge", "bridge-2/config.toml")
        check_condition("restore it with" in imported.stderr, f"the import has {describe_result(imported)}")
        deployment.stop_all()

        records = (*deployment.copy_record("bridge-1"), *deployment.copy_record("bridge-2"))
        result = deployment.run_restore(*records, source="arbiter.backup" if IS_CONTROL else "new.backup")
        return result.returncode == 0, "the second restore succeeds", describe_result(result)


run_reproduction(run_case)
