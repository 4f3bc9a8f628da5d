#!/usr/bin/env python3
"""`arbiter l1 unpause` must unpause over correct roots, also if verifying them takes more than 128 L1 blocks.

A geth that is no archive node keeps the state of 128 blocks, which are 26 minutes on Ethereum. To save that time, L1 grows by BLOCK_COUNT
blocks while the command reads the first games. --control adds 30 blocks.
"""

from lib.connectors import PortalDeployment, RpcProxy, run_reproduction
from lib.reports import encode_call

BLOCK_COUNT, GAME_COUNT = 150, 6


def run_case(is_control):
    with PortalDeployment("--window 1s") as deployment:
        deployment.start_services("relayer-1")
        deployment.resolve_epochs(GAME_COUNT)
        deployment.wait_for_relay(GAME_COUNT)
        deployment.check_command("l1", "pause", "--keystore", "admin/guardian.json")
        selector = "0x" + encode_call("rootClaim()").hex()

        def advance_chain(call):
            if call["method"] == "eth_call" and selector in call["params"][0].values():
                for _ in range((30 if is_control else BLOCK_COUNT) // (GAME_COUNT - 1)):
                    deployment.l1.build_block()

        endpoint = deployment.enter_context(RpcProxy(deployment.l1.url, advance_chain))
        result = deployment.run_command("l1", "unpause", "--keystore", "admin/l1-owner.json", "--l1-url", endpoint.url)
        return (
            not deployment.is_portal_paused(),
            "the portal is unpaused, because every root is correct",
            f"the command exited with status {result.returncode}: {result.stderr.strip()}",
        )


run_reproduction(run_case)
