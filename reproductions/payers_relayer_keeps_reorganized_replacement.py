#!/usr/bin/env python3
"""A relayer must deliver roots through a reorganization and a dropped transaction.

A reorganization removes the transaction of `l1 deploy` that selects the ReplacementRelay, so the factory has the earlier relay's game again.
An empty transaction with the same nonce stands for its loss. --control restarts the relayer after the reorganization.
"""

from lib.connectors import decrypt_keystore, run_reproduction
from lib.payers import UpgradedPortalDeployment


def run_case(is_control):
    with UpgradedPortalDeployment("--window 1s --accounts 100 --tx-per-block 1") as deployment:
        l1, owner = deployment.l1, decrypt_keystore(deployment.directory / "admin/l1-owner.json")
        deployment.start_services("relayer-1")
        deployment.resolve_epochs(1)
        deployment.wait_for_relay(1)
        deployment.upgrade_services()
        l1.finality_depth = 64
        deployment.check_command("l1", "deploy", "--keystore", "admin/l1-owner.json")
        l1.poll_blocks(lambda: False, 2)
        with l1.block_lock:
            nonce, number = l1.get_nonce(owner.address) - 1, l1.get_head_number()
            while l1.get_nonce(owner.address, hex(number)) > nonce:
                number -= 1
            l1.set_head(number)
            l1.build_block([l1.sign_transaction(owner, owner.address, nonce=nonce)])
        if is_control:
            deployment.stop_services("relayer-1")
            deployment.start_services("relayer-1")

        deployment.resolve_epochs(2)
        is_relayed = l1.poll_blocks(lambda: deployment.get_relayed_epoch() == 2, 15)
        print("readiness of the relayer:", deployment.get_readiness("relayer-1"))
        return is_relayed, "the root of epoch 2 reaches L1", f"L1 has {deployment.get_relayed_epoch()} of 2 roots"


run_reproduction(run_case)
