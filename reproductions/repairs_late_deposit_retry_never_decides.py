#!/usr/bin/env python3
"""If L1 has finalized another transaction with its nonce, a repeated `l1 deposit` must say so (docs/l1.md, on outcome_unknown).

A deposit ends with outcome_unknown, and never reaches L1. The key then makes a transfer, and the user repeats the deposit LATER_BLOCK_COUNT
blocks after that. With --control the user repeats it as soon as the transfer is finalized.
"""

import re
import signal

from lib.connectors import PortalDeployment, RpcProxy, decrypt_keystore, run_reproduction
from lib.harness import wait_until

LATER_BLOCK_COUNT = 300


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        dropped_calls = []

        def drop_transaction(call):
            if call["method"] == "eth_sendRawTransaction":
                dropped_calls.append(call)
                return 502, {}

        endpoint = deployment.enter_context(RpcProxy(deployment.l1.url, drop_transaction))
        keystore = deployment.directory / "admin/user.json"
        deposit = ("l1", "deposit", "--keystore", str(keystore), "--amount", "5ETH")
        deployment.start_command("first", *deposit, "--l1-url", endpoint.url)
        wait_until(lambda: dropped_calls, "the first broadcast", 60)
        deployment.stop_services("first", signal_number=signal.SIGINT)
        retry_flags = re.search(r"add (--nonce \d+ --deposit-id \d+)", deployment.read_log("first"))[1].split()
        user = decrypt_keystore(keystore)
        deployment.l1.send_transactions(user, {"recipient": user.address})
        for _ in range(3 if is_control else LATER_BLOCK_COUNT):
            deployment.l1.build_block()
        retry = deployment.run_command(*deposit, *retry_flags)
        return (
            "repeat it without --nonce" in retry.stderr,
            "the advice to repeat the deposit without both flags",
            f"exit status {retry.returncode}: {' '.join(retry.stderr.split())}",
        )


run_reproduction(run_case)
