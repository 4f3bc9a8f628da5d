#!/usr/bin/env python3
"""The audit must pass after a restore that follows docs/backup.md: a current bridge record and every governance file.

After the backup, the governors change the treasury, and a proposer is eliminated during the notice period.
With --control the restore omits --governance, because the record has that action.
"""

import time

from lib.reports import Identity, check_condition
from lib.restore import AGENTS, IS_CONTROL, CustodianDeployment, run_reproduction


def get_effect_sequence(deployment):
    return int(deployment.list_items("getGovernance")[0]["effect"]["fromSequence"], 16)


def run_case():
    with CustodianDeployment("--window 2s --notice-period 12s") as deployment:
        deployment.seal_epochs(1)
        deployment.start_services("bridge-1")
        deployment.save_backup()
        deployment.propose_wrong_claim()
        deployment.submit_action("treasury.toml", "--treasury", Identity().address)
        deployment.start_services(*AGENTS)
        deployment.wait_for_counter("payoutCount", 2)
        check_condition(deployment.get_counter("pendingChangeCount") == 1, "the elimination followed the notice period")
        deployment.wait_for_changes()
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.wait_for_record()
        status, output = deployment.run_audit()
        check_condition(status == 0, f"the audit failed before the restore: {output}")
        effect_sequence = get_effect_sequence(deployment)
        time.sleep(2)
        deployment.stop_all()

        result = deployment.run_restore(*deployment.copy_record(), *(() if IS_CONTROL else ("--governance", "treasury.toml")))
        check_condition(result.returncode == 0, "the restore failed")
        deployment.start_replicas()
        deployment.start_services("rollup-1")
        deployment.wait_until_ready("rollup-1")
        status, output = deployment.run_audit()
        print(output)
        restored_sequence = get_effect_sequence(deployment)
        return (
            status == 0,
            f"audit exit status 0, change in force from sequence {effect_sequence}",
            f"audit exit status {status}, change in force from sequence {restored_sequence}",
        )


run_reproduction(run_case)
