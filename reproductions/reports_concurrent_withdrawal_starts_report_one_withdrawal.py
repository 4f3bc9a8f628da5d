#!/usr/bin/env python3
"""Two concurrent `arbiter withdrawal start` commands with one key both report success, but only one withdrawal exists (promises F1, I7).

The chain has its default rate of one block a second. Both commands read the same nonce and sign equal bytes, which the
rollup takes for a retry. With --control the second command starts after the first has ended. It needs root and unshare.
"""

import json

from lib.public_cases import IS_CONTROL, run_reproduction
from lib.harness import call_rpc
from lib.reports import ETHER, Deployment, map_concurrently


def run_case():
    with Deployment("--epoch-interval 1h") as deployment:
        deployment.start_services("rollup-1", "bridge-1")
        deployment.wait_until_ready("rollup-1", "bridge-1")

        def get_balance():
            return int(call_rpc(deployment.get_url("rollup-1"), "eth_getBalance", deployment.get_key_address("admin/user.json"), "latest"), 16)

        def start_withdrawal(_):
            return deployment.run_command("withdrawal", "start", "--json", "--keystore", "admin/user.json", "--amount", "1ETH")

        initial_balance, hashes = get_balance(), []
        for _ in range(3):
            results = map(start_withdrawal, range(2)) if IS_CONTROL else map_concurrently(start_withdrawal, range(2))
            hashes += [json.loads(result.stdout)["withdrawalHash"] for result in results if result.returncode == 0]
        withdrawn_ether = (initial_balance - get_balance()) // ETHER
        return (
            withdrawn_ether == len(hashes),
            "each command that exits with status 0 has withdrawn 1 ETH",
            f"{len(hashes)} of 6 commands exited with status 0, they printed {len(set(hashes))} distinct hashes, and {withdrawn_ether} ETH was withdrawn",
        )


run_reproduction(run_case)
