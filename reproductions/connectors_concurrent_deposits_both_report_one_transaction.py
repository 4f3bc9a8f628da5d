#!/usr/bin/env python3
"""Each `arbiter l1 deposit --wait` that succeeds must have made a deposit.

Two commands with one key and one amount start together, and reach the L1 node over a link with a delay of 0.1 s. No manual page
forbids that. --control runs them in sequence.
"""

import time

from lib.connectors import PortalDeployment, RpcProxy, format_ether, run_reproduction
from lib.reports import ETHER, map_concurrently


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        link = deployment.enter_context(RpcProxy(deployment.l1.url, lambda call: time.sleep(0.1)))
        deployment.l1.block_interval = 5
        time.sleep(1.2)

        def run_deposit(_):
            result = deployment.run_command(
                "l1", "deposit", "--wait", "--timeout", "70s", "--amount", "1ETH", "--keystore", "admin/user.json", "--l1-url", link.url
            )
            print("l1 deposit:", result.returncode, " ".join(result.stdout.split()))
            return result.returncode == 0

        success_count = sum((map if is_control else map_concurrently)(run_deposit, range(2)))
        deposited = deployment.read_vault("totalDeposited()")
        return deposited == success_count * ETHER, f"{success_count} ETH in the vault, because {success_count} commands succeeded", format_ether(deposited)


run_reproduction(run_case)
