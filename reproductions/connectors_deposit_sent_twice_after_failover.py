#!/usr/bin/env python3
"""One run of `arbiter l1 deposit` must deposit at most once.

A load balancer passes the transaction to its first L1 node, loses that node's answer, and fails over for FAILOVER_S to a node that
demands a tip of 1 gwei, like geth with --txpool.pricelimit 1000000000. A proxy stands for both. --control has no such minimum.
"""

import time

from lib.connectors import PortalDeployment, RpcProxy, format_ether, run_reproduction
from lib.reports import ETHER, GWEI, make_rpc_error

FAILOVER_S = 4


def decode_tip(transaction):
    """Returns maxPriorityFeePerGas, the third RLP item of an encoded type 2 transaction."""
    data = bytes.fromhex(transaction[4:])
    offset = 1 + data[0] - 0xF7
    for _ in range(2):
        offset += 1 + max(0, data[offset] - 0x80)
    return data[offset] if data[offset] < 0x80 else int.from_bytes(data[offset + 1 : offset + 1 + data[offset] - 0x80], "big")


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        failure_times, minimum_tip = [], 0 if is_control else GWEI

        def fail_over_once(call):
            if call["method"] != "eth_sendRawTransaction":
                return None
            if not failure_times:
                failure_times.append(time.monotonic())
                balancer.forward_call(call)
            if time.monotonic() < failure_times[0] + FAILOVER_S and (tip := decode_tip(call["params"][0])) < minimum_tip:
                return 200, make_rpc_error(call, -32000, f"transaction gas price below minimum: gas tip cap {tip}, minimum needed {minimum_tip}")

        balancer = deployment.enter_context(RpcProxy(deployment.l1.url, fail_over_once))
        result = deployment.run_command("l1", "deposit", "--amount", "1ETH", "--timeout", "60s", "--keystore", "admin/user.json", "--l1-url", balancer.url)
        print("l1 deposit:", result.returncode, " ".join(result.stdout.split()))
        deposited = deployment.read_vault("totalDeposited()")
        return deposited <= ETHER, "the vault receives 1 ETH", f"it received {format_ether(deposited)} in {deployment.read_vault('depositCount()')} deposits"


run_reproduction(run_case)
