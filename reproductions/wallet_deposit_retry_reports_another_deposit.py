#!/usr/bin/env python3
"""`arbiter l1 deposit --nonce` must not report another command's deposit as that of the run which it repeats.

A deposit of 5 ETH ends with outcome_unknown, because its L1 endpoint answers eth_sendRawTransaction with status 502 and passes nothing on.
The same key then deposits 1 ETH, and the user repeats the first command with the advised --nonce. --control repeats it before the other deposit.
"""

import re
import signal

from lib.connectors import PortalDeployment, RpcProxy, format_ether, run_reproduction
from lib.harness import wait_until
from lib.reports import ETHER


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        dropped_calls = []

        def drop_transaction(call):
            if call["method"] == "eth_sendRawTransaction":
                dropped_calls.append(call)
                return 502, {}

        endpoint = deployment.enter_context(RpcProxy(deployment.l1.url, drop_transaction))
        deposit = ("l1", "deposit", "--keystore", str(deployment.directory / "admin/user.json"), "--amount")
        deployment.start_command("first", *deposit, "5ETH", "--l1-url", endpoint.url)
        wait_until(lambda: dropped_calls, "the first broadcast", 60)
        deployment.stop_services("first", signal_number=signal.SIGINT)
        nonce = re.search(r"add --nonce (\d+)", deployment.read_log("first"))[1]
        if not is_control:
            deployment.check_command(*deposit, "1ETH")
        retry = deployment.run_command(*deposit, "5ETH", "--nonce", nonce)
        if is_control:
            deployment.check_command(*deposit, "1ETH")
        deposited = deployment.read_vault("totalDeposited()")
        return (
            deposited == (6 if retry.returncode == 0 else 1) * ETHER,
            "the retry succeeds only if the vault has received its 5 ETH",
            f"it exited with status {retry.returncode}, printed {' '.join(retry.stdout.split())!r}, and the vault has {format_ether(deposited)} of 6 ETH",
        )


run_reproduction(run_case)
