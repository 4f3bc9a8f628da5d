#!/usr/bin/env python3
"""Repeating an interrupted `arbiter apply` must not deposit a bond twice.

The first run gets SIGINT while its deposit is pending, and the second run starts before the next L1 block.
--control builds that block before the second run.
"""

import signal
import time

from lib.connectors import PortalDeployment, format_ether, run_reproduction
from lib.harness import wait_until
from lib.reports import BOND

# Less than one slot of Ethereum.
BLOCK_DELAY_S = 8


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        l1, owner = deployment.l1, deployment.get_key_address("admin/l1-owner.json")
        deployment.seal_epochs(1)
        l1.set_production(False)
        first_run = deployment.start_command("first-apply", "apply")
        wait_until(lambda: l1.list_pending(owner), "the first deposit in the L1 pool", 30)
        deployment.stop_services("first-apply", signal_number=signal.SIGINT)
        if is_control:
            l1.build_block()
        second_run = deployment.start_command("second-apply", "apply")
        time.sleep(BLOCK_DELAY_S)
        l1.set_production(True)
        second_run.wait(60)
        print("first run:", first_run.returncode, deployment.read_log("first-apply").strip())
        print("second run:", second_run.returncode, deployment.read_log("second-apply").strip())
        wait_until(
            lambda: not l1.list_pending(owner) and deployment.get_counter("depositCount") == deployment.read_vault("depositCount()"),
            "credit of the deposits",
            30,
        )
        balances = [int(deployment.call_arbiter("getAccount", deployment.instances[name]["signer"])["balance"], 16) for name in ("proposer-1", "prover-1")]
        return max(balances) <= BOND, "no agent has more than the bond of 1 ETH", "proposer-1 has {}, prover-1 has {}".format(*map(format_ether, balances))


run_reproduction(run_case)
