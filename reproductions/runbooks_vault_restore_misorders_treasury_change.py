#!/usr/bin/env python3
"""After the printed vault restore, `arbiter audit` must pass on correct payouts (H18, J23).

After the backup the governors change the treasury, and an attacker's forfeit reaches L1. The restore runs as printed, with --no-bridge
as on every OP Stack chain, and gets the action's file. With --control the change concerns the window instead.
"""

from lib.harness import wait_until
from lib.reports import Identity, check_condition, corrupt_checkpoints
from lib.restore import AGENTS, IS_CONTROL, VaultDeployment, run_reproduction

SERVICES = ("relayer-1", *AGENTS)


def run_case():
    with VaultDeployment("--window 2s") as deployment:
        attacker = deployment.create_bonded_identity()
        deployment.wait_for_counter("depositCount", 3)
        deployment.save_backup()
        deployment.submit_action("change.toml", *(("--window", "3s") if IS_CONTROL else ("--treasury", Identity().address)))
        deployment.wait_for_changes()
        deployment.seal_epochs(1)
        deployment.propose_claim(attacker, deployment.genesis_id, corrupt_checkpoints(deployment.get_checkpoints(1), 3))
        deployment.start_services(*SERVICES)
        wait_until(lambda: deployment.l1.read_words(deployment.contracts["bondVault"], "payoutCount()") == [2], "the forfeit on L1", 60)
        deployment.stop_all()

        flags = deployment.replace_signers()
        check_condition(deployment.run_restore("--no-bridge", "--governance", "change.toml", *flags).returncode == 0, "the restore failed")
        deployment.start_replicas()
        deployment.start_services("rollup-1", *SERVICES)
        deployment.wait_for_changes()
        wait_until(lambda: deployment.get_relayed_epoch() == deployment.get_counter("resolvedEpoch") == 1, "epoch 1 in the arbiter and on L1", 60)
        status, output = deployment.run_audit()
        violations = [" ".join(line.split()) for line in output.splitlines() if line.startswith("VIOLATION")]
        check_condition(status == 0 or violations, output)
        return status == 0, "the audit passes", f"exit status {status}; {violations}"


run_reproduction(run_case)
