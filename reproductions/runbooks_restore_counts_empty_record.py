#!/usr/bin/env python3
"""A restore must pause releases if it lacks the record of a bridge that may have paid (J21, G1).

bridge-2 is down while bridge-1 pays a withdrawal. The disks of the replicas and of bridge-1 are then lost. The supervisor restarts
bridge-1, which creates an empty record, and the operator passes one --bridge for each bridge, as backup.md says.
With --payer the second record is the custodian's JSON file instead. With --control only bridge-2's record is passed.
"""

import json
import shutil
import sys

from lib.harness import wait_until
from lib.reports import Identity, check_condition, request_url
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction
from lib.runbooks import add_second_bridge, claim_withdrawal, get_control, terminate_services, wait_for_next_epoch


def run_case():
    with CustodianDeployment("--window 1s --epoch-interval 1s") as deployment:
        add_second_bridge(deployment)
        deployment.start_services("rollup-1", "proposer-1", "bridge-1", "bridge-2")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.save_backup()
        withdrawal_hash = deployment.start_withdrawal(Identity().address)
        wait_for_next_epoch(deployment, "bridge-1", "bridge-2")
        terminate_services(deployment, "bridge-2")
        check_condition(*claim_withdrawal(deployment, withdrawal_hash))
        lists = {"roots": [], "deposits": deployment.list_items("getDeposits"), "payouts": deployment.list_items("getPayouts")}
        (deployment.directory / "custodian.json").write_text(json.dumps({"genesisHash": deployment.genesis_id, **lists}))
        deployment.stop_all()

        shutil.rmtree(deployment.directory / "bridge-1/data")
        deployment.start_services("bridge-1")
        wait_until(lambda: request_url(deployment.get_url("bridge-1"))[0] != 0, "the start of bridge-1", 30)
        terminate_services(deployment, "bridge-1")
        second_record = ("--bridge", "custodian.json") if "--payer" in sys.argv else deployment.copy_record("bridge-1")

        expected = "the restore refuses or pauses releases, and the paid withdrawal is not released again"
        if deployment.run_restore(*deployment.copy_record("bridge-2"), *(() if IS_CONTROL else second_record)).returncode != 0:
            return True, expected, "the restore refused"
        deployment.start_replicas()
        if get_control(deployment).get("paused"):
            return True, expected, "releases are paused"
        deployment.start_services("rollup-1", "proposer-1", "bridge-2")
        deployment.wait_until_ready("rollup-1", "bridge-2")
        is_released, output = claim_withdrawal(deployment, withdrawal_hash, "bridge-2")
        return not is_released, expected, f"releases are not paused; second claim: {output}"


run_reproduction(run_case)
