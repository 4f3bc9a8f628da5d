#!/usr/bin/env python3
"""`arbiter withdrawal status` must show `claimable` once the portal would pay.

Another L1 account proved the withdrawal before its owner did, and later repeats its own proof, which the portal allows anyone.
--control omits that repetition.
"""

from lib.connectors import PortalDeployment, decrypt_keystore, run_reproduction
from lib.harness import call_rpc, wait_until
from lib.reports import ETHER, Identity, check_condition

DELAY_S = 15


def run_case(is_control):
    with PortalDeployment("--window 1s --epoch-interval 4s", withdrawal_delay=f"{DELAY_S}s") as deployment:
        l1 = deployment.l1
        deployment.start_services("rollup-1", "proposer-1", "relayer-1")
        deployment.wait_until_ready("rollup-1")
        withdrawal = deployment.start_withdrawal(ETHER, Identity().address)
        first_proof = call_rpc(l1.url, "eth_getTransactionByHash", deployment.prove_withdrawal(withdrawal, "admin/guardian.json"))
        deployment.prove_withdrawal(withdrawal)
        maturity_time = int(l1.get_block()["timestamp"], 16) + DELAY_S + 1
        wait_until(lambda: int(l1.get_block()["timestamp"], 16) >= maturity_time, "the end of the portal's delay", 40)
        if not is_control:
            l1.send_transactions(
                decrypt_keystore(deployment.directory / "admin/guardian.json"),
                {"recipient": first_proof["to"], "data": bytes.fromhex(first_proof["input"][2:]), "gas": 400_000},
            )
        status = deployment.get_withdrawal_status(withdrawal)
        result = deployment.run_command("l1", "finalize", "--keystore", "admin/user.json", withdrawal["transactionHash"])
        check_condition(result.returncode == 0 and "waiting" not in result.stderr, f"the portal did not pay at once: {result.stderr}")
        return status["state"] == "claimable", "claimable, because the portal pays at once", f"{status['state']}, with {int(status['timeLeftMs'], 16)} ms left"


run_reproduction(run_case)
