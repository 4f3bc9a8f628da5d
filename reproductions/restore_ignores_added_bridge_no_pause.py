#!/usr/bin/env python3
"""A restore with fewer records than bridges must pause releases, also if a --governance file appointed the other bridge.

bridge-1 is down when the governors add bridge-2, which then pays a withdrawal and is lost with the replicas. The restore gets
bridge-1's record and the action's file. With --control bridge-1 stops only after it has recorded the action.
"""

import signal
import time

from lib.reports import Identity, check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 2s --epoch-interval 1s") as deployment:
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.wait_for_record()
        deployment.save_backup()
        if not IS_CONTROL:
            deployment.stop_services("bridge-1", signal_number=signal.SIGTERM)
        deployment.check_command("init", "--dir", ".", "--add-bridge", "127.0.0.1")
        deployment.load_instances()
        deployment.start_services("bridge-2")
        deployment.submit_action("add-bridge.toml", "--deployment")
        deployment.wait_until_ready("bridge-2")
        if IS_CONTROL:
            time.sleep(1)
            deployment.stop_services("bridge-1", signal_number=signal.SIGTERM)
        target = Identity().address
        withdrawal_hash = deployment.start_withdrawal(target)
        deployment.check_command("withdrawal", "claim", "--wait", "--bridge-url", deployment.get_url("bridge-2"), withdrawal_hash)
        check_condition(int(deployment.call_bridge("getBalance", target, name="bridge-2"), 16) > 0, "bridge-2 has not paid")
        deployment.stop_all()

        expected = "releases are paused, and the paid withdrawal cannot be claimed again"
        if deployment.run_restore(*deployment.copy_record(), "--governance", "add-bridge.toml").returncode != 0:
            return True, expected, "the restore refused"
        deployment.start_replicas()
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        deployment.wait_until_ready("rollup-1")
        claim = deployment.run_command("withdrawal", "claim", "--wait", "--timeout", "20s", "--bridge-url", deployment.get_url("bridge-1"), withdrawal_hash)
        print(claim.stdout + claim.stderr)
        is_paused = deployment.call_arbiter("getSummary")["bridge"].get("paused", False)
        return is_paused, expected, f"paused: {is_paused}; second claim: exit status {claim.returncode}"


run_reproduction(run_case)
