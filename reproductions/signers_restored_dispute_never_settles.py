#!/usr/bin/env python3
"""A restore from a backup that holds a pending dispute never settles once the rollup nodes have pruned that epoch (A17, restore-3).

The backup is taken while a wrong claim is pending in epoch 1. The prover convicts it, and more than retained_epochs epochs resolve.
With --later-claim the backup has no dispute, and the wrong claim follows the restore. In the control the rollup node retains every epoch.
"""

import sys

from lib.reports import corrupt_checkpoints, poll_until
from lib.restore import AGENTS, IS_CONTROL, CustodianDeployment, run_reproduction

HAS_LATER_CLAIM = "--later-claim" in sys.argv


def run_case():
    with CustodianDeployment("--window 1s --epoch-interval 500ms --proof-cost 10ms") as deployment:
        deployment.set_config("rollup-1", retained_epochs=256 if IS_CONTROL else 6)
        deployment.start_services("rollup-1")
        deployment.wait_for_counter("sealedEpoch", 1)
        attacker, checkpoints = deployment.create_bonded_identity(), corrupt_checkpoints(deployment.get_checkpoints(1), 7)
        if not HAS_LATER_CLAIM:
            deployment.propose_claim(attacker, deployment.genesis_id, checkpoints)
        deployment.save_backup()
        deployment.start_services(*AGENTS)
        deployment.wait_for_counter("resolvedEpoch", 14, 60)
        deployment.stop_all()

        expected = "epoch 14 resolves again, or the restore refuses"
        result = deployment.run_restore("--no-bridge", "--keep-signers")
        if result.returncode != 0:
            return "prune" in result.stderr, expected, f"the restore refused: {result.stderr}"
        deployment.start_replicas()
        if HAS_LATER_CLAIM:
            deployment.propose_claim(attacker, deployment.genesis_id, checkpoints)
        deployment.start_services("rollup-1", *AGENTS)
        has_settled = poll_until(lambda: deployment.get_counter("resolvedEpoch") >= 14, 25)
        print(*deployment.read_log("prover-1").splitlines()[-2:], sep="\n")
        return (
            has_settled,
            expected,
            (
                f"resolved epoch {deployment.get_counter('resolvedEpoch')}; prover: {deployment.get_readiness('prover-1')}; "
                f"audit exit status {deployment.run_audit()[0]}"
            ),
        )


run_reproduction(run_case)
