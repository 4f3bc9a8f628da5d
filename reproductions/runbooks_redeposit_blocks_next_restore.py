#!/usr/bin/env python3
"""A restore must accept the records of bridges that run in agreement with the source (J20).

A first restore lacks the bridge's record, and so a deposit, which the custodian reports again (step 6 of backup.md). The bridge returns and is
ready. A later restore gets a fresh backup and that bridge's record. With --control the deposit precedes the first backup.
"""

from lib.reports import BOND, Identity, check_condition, generate_hash
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction
from lib.runbooks import GUARDIAN


def run_case():
    with CustodianDeployment("--window 1s --epoch-interval 1s") as deployment:
        deposit = {"depositId": generate_hash(), "account": Identity().address, "amount": hex(BOND)}
        submission = deployment.sign_submission(
            deployment.custodian, {"deposit": deposit}, "Deposit(address sender,bytes32 depositId,address account,uint256 amount)", *deposit.values()
        )
        if IS_CONTROL:
            deployment.call_arbiter("submit", submission)
        deployment.save_backup()
        deployment.call_arbiter("submit", submission)
        deployment.start_services("bridge-1")
        deployment.wait_for_record()
        deployment.stop_all()

        check_condition(deployment.run_restore("--no-bridge").returncode == 0, "the first restore failed")
        deployment.start_replicas()
        deployment.start_services("rollup-1", "proposer-1")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.call_arbiter("submit", submission)
        deployment.check_command("bridge", "import", *GUARDIAN, "--from-bridge", "bridge-1/config.toml")
        deployment.check_command("bridge", "resume", *GUARDIAN)
        deployment.start_services("bridge-1")
        deployment.wait_for_record()
        deployment.wait_until_ready("bridge-1")
        deployment.save_backup()
        deployment.withdraw_bond(deployment.create_bonded_identity())
        deployment.wait_for_record()
        deployment.stop_all()

        result = deployment.run_restore(*deployment.copy_record())
        return result.returncode == 0, "the restore accepts the ready bridge's record", f"exit status {result.returncode}: {result.stderr.strip()[:160]}"


run_reproduction(run_case)
