#!/usr/bin/env python3
"""A restore must accept the record of a bridge that runs in agreement with the source's cluster (J20).

A first restore lacks the bridge's record, and so a deposit. The custodian reports it again after the new backup. The bridge returns and is ready.
A later restore gets that backup and the bridge's record. With --control the custodian reports it before the new backup.
"""

from lib.records import RecordsDeployment, describe_result
from lib.restore import IS_CONTROL, run_reproduction
from lib.runbooks import GUARDIAN


def run_case():
    with RecordsDeployment() as deployment:
        deposit = deployment.sign_deposit()
        deployment.save_backup()
        deployment.call_arbiter("submit", deposit)
        deployment.start_services("bridge-1")
        deployment.wait_for_record()
        deployment.stop_all()

        deployment.restore_cluster("--no-bridge")
        deployment.start_settlement()
        deployment.wait_for_counter("resolvedEpoch", 1)
        if IS_CONTROL:
            deployment.call_arbiter("submit", deposit)
        deployment.save_backup()
        deployment.call_arbiter("submit", deposit)
        deployment.check_command("bridge", "import", *GUARDIAN, "--from-bridge", "bridge-1/config.toml")
        deployment.check_command("bridge", "resume", *GUARDIAN)
        deployment.start_services("bridge-1")
        deployment.wait_until_ready("bridge-1")
        deployment.wait_for_record()
        deployment.stop_all()

        result = deployment.run_restore(*deployment.copy_record())
        return result.returncode == 0, "the restore accepts the ready bridge's record", describe_result(result)


run_reproduction(run_case)
