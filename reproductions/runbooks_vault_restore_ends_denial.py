#!/usr/bin/env python3
"""A denial is permanent (G7), so `l1 unpause` must keep refusing after the steps that `init --replace-signers` prints.

After the backup the guardian denies epoch 1, and the monitor pauses the portal for that reason. The restore has --no-bridge, as on every
OP Stack chain. A restore that warns of a lost denial also passes. With --control the backup follows the denial.
"""

from lib.harness import wait_until
from lib.reports import check_condition
from lib.restore import IS_CONTROL, VaultDeployment, run_reproduction
from lib.runbooks import GUARDIAN, get_control

UNPAUSE = ("l1", "unpause", "--keystore", "admin/l1-owner.json")


def run_case():
    with VaultDeployment("--window 1s") as deployment:
        deployment.resolve_epochs(1)
        deployment.start_services("relayer-1", "monitor-1")
        wait_until(lambda: deployment.get_relayed_epoch() == 1, "epoch 1 on L1", 60)
        deployment.save_backup()
        deployment.check_command("bridge", "deny", *GUARDIAN, "--epoch", "1", "--root", deployment.get_checkpoints(1)[-1])
        wait_until(deployment.is_portal_paused, "the monitor's pause of the portal", 60)
        check_condition("denied" in deployment.run_command(*UNPAUSE).stderr, "l1 unpause did not refuse before the restore")
        if IS_CONTROL:
            deployment.save_backup()
        deployment.stop_all()

        expected = "the restore refuses or warns of a lost denial, or `l1 unpause` still refuses"
        restored = deployment.run_restore("--no-bridge", *deployment.replace_signers())
        if restored.returncode != 0 or "denial" in restored.stderr:
            return True, expected, restored.stderr.strip()
        deployment.start_replicas()
        deployment.start_services("rollup-1")
        deployment.wait_until_ready("rollup-1")
        status = deployment.run_command(*UNPAUSE).returncode
        return deployment.is_portal_paused(), expected, f"l1 unpause: exit status {status}; arbiter: {get_control(deployment)}"


run_reproduction(run_case)
