#!/usr/bin/env python3
"""With a vault, a restore must keep a deposit that the bridge's record has, so that the record stays usable.

One bond is deposited after the backup. The cluster is restored with the record, backed up, lost again, and restored from the
new backup with the same bridge's record. With --control the deposit precedes the first backup.
"""

import time

from lib.reports import NODES, Identity, check_condition
from lib.restore import IS_CONTROL, VaultDeployment, run_reproduction

SERVICES = ("rollup-1", "proposer-1", "relayer-1", "bridge-1")


def run_case():
    with VaultDeployment("--window 2s --epoch-interval 1s") as deployment:
        deployment.start_services(*SERVICES)
        deployment.save_backup()
        deployment.wait_for_counter("resolvedEpoch", 4)
        deployment.deposit_bond(Identity().address)
        deployment.wait_for_counter("depositCount", 3)
        if IS_CONTROL:
            deployment.save_backup()
        deployment.wait_for_record()
        submission_count = deployment.get_counter("submissionCount")
        deployment.stop_all()

        result = deployment.run_restore(*deployment.copy_record(), *deployment.replace_signers())
        check_condition(result.returncode == 0, "the first restore failed")
        deployment.start_services(*NODES, *SERVICES)
        deployment.wait_for_counter("depositCount", 3)
        deployment.wait_for_counter("submissionCount", submission_count)
        halt_cause = deployment.call_bridge("getStatus").get("haltCause")
        print("audit exit status after the first restore:", deployment.run_audit()[0])
        deployment.save_backup()
        time.sleep(1)
        deployment.stop_all()

        result = deployment.run_restore(*deployment.copy_record(), *deployment.replace_signers())
        return (
            not halt_cause and result.returncode == 0,
            "the bridge runs after the first restore, and the second restore accepts its record",
            f"halt cause {halt_cause!r}; second restore: exit status {result.returncode}",
        )


run_reproduction(run_case)
