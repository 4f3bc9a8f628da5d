#!/usr/bin/env python3
"""A restore from a bridge's record must keep every release that the bridge has paid (J20, G1).

The bridge pays a withdrawal. The cluster is restored without its record, and the bridge returns. The operator then repairs the cluster
as "Halt" in bridge.md says: stop the bridge, and `restore --bridge`. A bridge with an empty directory takes the second claim.
With --control the bridge does not run between the restores. With --halt it has also executed a lost payout, so it halts: that is a race.
"""

import shutil
import sys

from lib.harness import wait_until
from lib.reports import check_condition, poll_until, request_url
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction
from lib.runbooks import GUARDIAN, claim_withdrawal, get_control, pay_withdrawal


def run_case():
    with CustodianDeployment("--window 1s --epoch-interval 1s") as deployment:
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.save_backup()
        withdrawal_hash, _ = pay_withdrawal(deployment)
        if "--halt" in sys.argv:
            deployment.withdraw_bond(deployment.create_bonded_identity())
            deployment.wait_for_record()
        last_epoch = deployment.get_counter("sealedEpoch") + 2
        deployment.stop_all()

        check_condition(deployment.run_restore("--no-bridge").returncode == 0, "the first restore failed")
        deployment.start_replicas()
        deployment.start_services("rollup-1", "proposer-1")
        deployment.wait_for_counter("resolvedEpoch", last_epoch)
        if not IS_CONTROL:
            deployment.start_services("bridge-1")
            wait_until(lambda: request_url(deployment.get_url("bridge-1"))[0] != 0, "the start of bridge-1", 30)
            poll_until(lambda: deployment.call_bridge("getStatus")["unreplicatedCount"] != "0x0", 10)
            print("bridge-1:", deployment.get_readiness("bridge-1"))
        deployment.stop_all()

        expected = "the restored cluster has the release, and refuses a second claim"
        if deployment.run_restore(*deployment.copy_record()).returncode != 0:
            return True, expected, "the restore refused"
        shutil.rmtree(deployment.directory / "bridge-1/data")
        deployment.start_replicas()
        release_count = int(deployment.call_arbiter("getSummary").get("releaseCount", "0x0"), 16)
        if get_control(deployment).get("paused"):
            deployment.check_command("bridge", "resume", *GUARDIAN)
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        deployment.wait_until_ready("rollup-1", "bridge-1")
        is_released, output = claim_withdrawal(deployment, withdrawal_hash)
        return release_count == 1 and not is_released, expected, f"{release_count} releases after the restore; second claim: {output}"


run_reproduction(run_case)
