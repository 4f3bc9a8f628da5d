#!/usr/bin/env python3
"""The steps that `init --replace-signers` prints must yield a cluster that settles, or `arbiter restore` must refuse.

More than retained_epochs epochs resolve between the backup and the loss, and L1 has their roots. The restore runs as printed,
with --no-bridge. With --control the rollup node retains every epoch.
"""

from lib.harness import wait_until
from lib.reports import poll_until
from lib.restore import AGENTS, IS_CONTROL, VaultDeployment, run_reproduction

SERVICES = ("rollup-1", "relayer-1", *AGENTS)


def run_case():
    with VaultDeployment("--window 1s --epoch-interval 1s") as deployment:
        deployment.set_config("rollup-1", retained_epochs=256 if IS_CONTROL else 6)
        deployment.start_services(*SERVICES)
        deployment.wait_for_counter("resolvedEpoch", 2)
        deployment.save_backup()
        wait_until(lambda: deployment.get_relayed_epoch() >= 14, "epoch 14 on L1", 60)
        deployment.stop_all()

        flags = deployment.replace_signers()
        relayed_epoch = deployment.get_relayed_epoch()
        expected = f"L1 gets epoch {relayed_epoch + 1}, or the restore refuses"
        if deployment.run_restore("--no-bridge", *flags).returncode != 0:
            return True, expected, "the restore refused"
        deployment.start_replicas()
        deployment.start_services(*SERVICES)
        has_settled = poll_until(lambda: deployment.get_relayed_epoch() > relayed_epoch, 30)
        print("audit: exit status %d\n%s" % deployment.run_audit())
        return (
            has_settled,
            expected,
            (
                f"resolved epoch {deployment.get_counter('resolvedEpoch')}, L1 at epoch {deployment.get_relayed_epoch()}; "
                f"proposer: {deployment.get_readiness('proposer-1')}; rollup node: {deployment.get_readiness('rollup-1')}"
            ),
        )


run_reproduction(run_case)
