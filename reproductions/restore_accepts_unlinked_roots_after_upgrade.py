#!/usr/bin/env python3
"""Under rule version 3, a restore must refuse recorded roots without checkpoints unless it has --trust-unlinked-roots.

The deployment comes from the second release, and has rule version 3 before the backup. The record is a payer's JSON file with
the four required fields. With --control the newest release creates the deployment. It needs arbiter-release-2 in
PROGRAM_DIRECTORY.
"""

import json
import signal

from lib.reports import check_condition, poll_until
from lib.restore import IS_CONTROL, UpgradedDeployment, run_reproduction

SERVICES = ("rollup-1", "proposer-1", "bridge-1")


def run_case():
    with UpgradedDeployment("--window 1s --epoch-interval 1s", "arbiter" if IS_CONTROL else "arbiter-release-2") as deployment:
        deployment.start_services(*SERVICES)
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.upgrade_services()
        deployment.save_backup()
        deployment.stop_services("bridge-1", signal_number=signal.SIGTERM)
        deployment.wait_for_counter("resolvedEpoch", deployment.get_counter("sealedEpoch") + 3)
        record = {
            "genesisHash": deployment.genesis_id,
            "roots": deployment.list_items("getRoots"),
            "deposits": deployment.list_items("getDeposits"),
            "payouts": deployment.list_items("getPayouts"),
        }
        (deployment.directory / "payer.json").write_text(json.dumps(record))
        deployment.stop_all()

        expected = "the restore refuses the roots without checkpoints"
        result = deployment.run_restore("--bridge", "payer.json")
        if result.returncode != 0:
            result = deployment.run_restore("--bridge", "payer.json", "--trust-unlinked-roots")
            check_condition(result.returncode == 0, "the restore refuses the record for another cause")
            return True, expected, "the restore refused"
        deployment.start_replicas()
        deployment.start_services(*SERVICES)
        deployment.wait_for_counter("resolvedEpoch", len(record["roots"]) + 2)
        poll_until(lambda: deployment.is_ready("bridge-1"), 10)
        return False, expected, f"exit status 0; resolved epoch {deployment.get_counter('resolvedEpoch')}; bridge: {deployment.get_readiness('bridge-1')}"


run_reproduction(run_case)
