#!/usr/bin/env python3
"""A denial is permanent (G7), also across steps 1 to 7 of the restore in backup.md, while a bridge's record has it.

bridge-1 is down when the guardian denies all epochs. bridge-2 records the denial, but its host is unreachable during the restore.
When it returns, the guardian imports from it and resumes, as step 7 says. With --control the restore gets both records.
"""

from lib.harness import wait_until
from lib.reports import Identity, check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction
from lib.runbooks import GUARDIAN, add_second_bridge, claim_withdrawal, get_control, terminate_services, wait_for_next_epoch


def run_case():
    with CustodianDeployment("--window 1s --epoch-interval 1s") as deployment:
        add_second_bridge(deployment)
        deployment.start_services("rollup-1", "proposer-1", "bridge-1", "bridge-2")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.save_backup()
        withdrawal_hash = deployment.start_withdrawal(Identity().address)
        wait_for_next_epoch(deployment, "bridge-1", "bridge-2")
        terminate_services(deployment, "bridge-1")
        deployment.check_command("bridge", "deny", *GUARDIAN, "--all")
        wait_until(lambda: deployment.call_bridge("getStatus", name="bridge-2")["control"].get("deniedEpoch") == "0x1", "the denial on bridge-2", 20)
        last_epoch = deployment.get_counter("sealedEpoch") + 2
        deployment.stop_all()

        records = [*deployment.copy_record("bridge-1"), *(deployment.copy_record("bridge-2") if IS_CONTROL else ())]
        check_condition(deployment.run_restore(*records).returncode == 0, "the restore failed")
        deployment.start_replicas()
        deployment.start_services("rollup-1", "proposer-1", "bridge-1")
        deployment.wait_for_counter("resolvedEpoch", last_epoch)
        expected = "the arbiter has deniedEpoch 1 before releases resume, and the claim gets root_denied"
        imported = deployment.run_command("bridge", "import", *GUARDIAN, "--from-bridge", "bridge-2/config.toml")
        if imported.returncode != 0:
            return True, expected, f"the import refused: {imported.stderr.strip()}"
        deployment.start_services("bridge-2")
        deployment.wait_for_record("bridge-2")
        deployment.check_command("bridge", "resume", *GUARDIAN)
        is_released, output = claim_withdrawal(deployment, withdrawal_hash, timeout_s=15)
        return (
            not is_released,
            expected,
            (f"arbiter: {get_control(deployment)}; bridge-2: {deployment.call_bridge('getStatus', name='bridge-2')['control']}; claim at bridge-1: {output}"),
        )


run_reproduction(run_case)
