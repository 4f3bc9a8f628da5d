#!/usr/bin/env python3
"""On an OP Stack chain, `arbiter withdrawal start` must not report a failure for a withdrawal that it has made.

By default the command has one L2 endpoint, whose first answer to eth_sendRawTransaction takes 2.5 s. With --three-endpoints, three
proxies pass the transaction to the one sequencer, as public nodes do, and that answer takes only 0.2 s. --control has no delay.
"""

import sys
import time

from lib.connectors import OpGethDevnet, RpcProxy, run_reproduction
from lib.harness import call_rpc, wait_until
from lib.reports import ETHER

RUN_COUNT = 3


def run_case(is_control):
    endpoint_count, delay_s = (3, 0.2) if "--three-endpoints" in sys.argv else (1, 2.5)
    with OpGethDevnet() as devnet:
        sequencer_url, user, delayed_transactions = devnet.descriptor["l2"]["rpcUrl"], devnet.fund_user(10 * ETHER), set()

        def delay_first_answer(call):
            if not is_control and call["method"] == "eth_sendRawTransaction" and call["params"][0] not in delayed_transactions:
                delayed_transactions.add(call["params"][0])
                answer = endpoints[0].forward_call(call)
                time.sleep(delay_s)
                return answer

        def get_nonce(tag):
            return int(call_rpc(sequencer_url, "eth_getTransactionCount", user, tag), 16)

        endpoints = [devnet.enter_context(RpcProxy(sequencer_url, delay_first_answer)) for _ in range(endpoint_count)]
        success_count = 0
        for _ in range(RUN_COUNT):
            result = devnet.run_command(
                "withdrawal", "start", "--keystore", "admin/user.json", "--amount", "1ETH", *(f"--rollup-url={endpoint.url}" for endpoint in endpoints)
            )
            success_count += result.returncode == 0
            print("withdrawal start:", result.returncode, result.stderr.partition("\n")[0])
            wait_until(lambda: get_nonce("latest") == get_nonce("pending"), "an empty L2 pool", 20)
        withdrawal_count = int(call_rpc(sequencer_url, "eth_getBalance", "0x4200000000000000000000000000000000000016", "latest"), 16) // ETHER
        return (
            success_count == withdrawal_count,
            "as many withdrawals on L2 as commands that succeeded",
            f"{success_count} of {RUN_COUNT} commands succeeded, and L2 has {withdrawal_count} withdrawals",
        )


run_reproduction(run_case)
