#!/usr/bin/env python3
"""`arbiter l1 deposit --wait` must not say that a deposit is made, and must not be repeated, after L1 has lost it.

A reorganization of depth 1 removes the deposit, and the key's next transaction replaces it in the pool. The command then ends, as at --timeout.
--control has no reorganization.
"""

import signal
import time

from lib.connectors import PortalDeployment, decrypt_keystore, run_reproduction
from lib.harness import wait_until


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        l1, keystore = deployment.l1, deployment.directory / "admin/user.json"
        user = decrypt_keystore(keystore)
        l1.set_production(False)
        deployment.start_command("deposit", "l1", "deposit", "--wait", "--amount", "1ETH", "--keystore", keystore)
        wait_until(lambda: l1.list_pending(user.address), "the deposit in the L1 pool", 60)
        l1.build_block()
        wait_until(lambda: "Waiting until L1 has finalized" in deployment.read_log("deposit"), "the deposit's receipt", 30)
        if not is_control:
            l1.set_head(l1.get_head_number() - 1)
            l1.build_block([l1.sign_transaction(user, user.address)])
            for _ in range(l1.finality_depth + 1):
                l1.build_block()
        time.sleep(3)
        deployment.stop_services("deposit", signal_number=signal.SIGINT)
        error, count = deployment.read_log("deposit").partition("stop waiting.")[2].strip(), deployment.read_vault("depositCount()")
        return (
            count == 1 or "has made the deposit" not in error,
            "the command reports the deposit as made only if the vault has it",
            f"the vault has {count} deposits, and the command ended with {error!r}",
        )


run_reproduction(run_case)
