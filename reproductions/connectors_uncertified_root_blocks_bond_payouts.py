#!/usr/bin/env python3
"""A withdrawn bond must reach the vault although a resolved root has no certificate.

By default a wrong root resolves, which no voter ever certifies. docs/l1.md then says: "Keep the old replicas and a relayer running
until their bonds are withdrawn." With --rollup-outage the root is correct, but the voters' rollup node is down.
--control lets the correct root resolve while the rollup node runs.
"""

import sys

from lib.connectors import PortalDeployment, format_ether, run_reproduction
from lib.harness import wait_until
from lib.reports import NODES, corrupt_checkpoints

CLAIM_TIMEOUT_S = 40


def run_case(is_control):
    has_outage = "--rollup-outage" in sys.argv and not is_control
    with PortalDeployment("--window 2s --vanguards none") as deployment:
        deployment.start_services("relayer-1")
        deployment.seal_epochs(1)
        checkpoints = deployment.get_checkpoints(1)
        proposer = deployment.create_bonded_identity()
        wait_until(lambda: deployment.get_counter("depositCount") == 3, "credit of the proposer's deposit", 30)
        if has_outage:
            deployment.stop_services("rollup-1", *NODES)
            deployment.start_services(*NODES)
            wait_until(lambda: deployment.get_counter("sealedEpoch") == 1, "restart of the replicas", 30)
        elif not is_control:
            checkpoints = corrupt_checkpoints(checkpoints, 7)
        deployment.propose_claim(proposer, deployment.genesis_id, checkpoints)
        wait_until(lambda: deployment.get_counter("resolvedEpoch") == 1, "resolution of epoch 1", 30)

        account = deployment.instances["prover-1"]["signer"]
        deployment.check_command("withdraw", "--keystore", "prover-1/key.json")
        first_block = deployment.l1.get_head_number()
        claim = deployment.run_command("l1", "claim", "--wait", "--timeout", f"{CLAIM_TIMEOUT_S}s", "--keystore", "admin/user.json", "--account", account)
        print("l1 claim:", claim.returncode, " ".join((claim.stdout + claim.stderr).split()))
        print("relayer /readyz:", *deployment.get_readiness("relayer-1"))
        balance = deployment.l1.get_balance(account)
        return (
            balance == 10**18,
            "the account that withdrew its bond receives 1 ETH on L1",
            (
                f"it has {format_ether(balance)} after {deployment.l1.get_head_number() - first_block} L1 blocks; "
                f"the vault has {deployment.read_vault('payoutCount()')} of {deployment.get_counter('payoutCount')} payouts"
            ),
        )


run_reproduction(run_case)
