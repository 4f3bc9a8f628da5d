#!/usr/bin/env python3
"""A rollup node's latest nonce and balance, and a null result, must reflect every acknowledged transaction (promise F2).

rollup-3 is cut off from its peers, and rollup-1 acknowledges a transfer. rollup-3 is then asked for the transfer's block, and
for the sender's account at "latest". An error is a correct answer. With --control, rollup-3 is not cut off.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent))
from lib.history import ETHER, Client, load_keystore, run_scenario, sign_transaction, start_small_cluster


def run_case(is_control):
    cluster, _ = start_small_cluster("--epoch-interval 2s", ("node", "rollup"))
    client, user, peers = Client(cluster, "client", 15), load_keystore(cluster.directory / "admin/user.json"), ["rollup-1", "rollup-2"]
    encoded, transaction_hash = sign_transaction(user, 901, 0, "0x" + "12" * 20, 4 * ETHER)
    with contextlib.nullcontext() if is_control else cluster.drop_packets([(["rollup-3"], peers, 100), (peers, ["rollup-3"], 100)]):
        client.get_result(["rollup-1"], "eth_sendRawTransaction", encoded)
        number = client.get_result(["rollup-1"], "eth_getTransactionReceipt", transaction_hash)["blockNumber"]
        time.sleep(2)
        reference = client.call_method("rollup-3", "eth_getBalance", user.address, "latest")
        print("eth_getBalance, for comparison:", reference.get("error") or reference.get("result"))
        block = client.call_method("rollup-3", "eth_getBlockByNumber", number, False)
        account = client.call_method("rollup-3", "eth_getProof", user.address, [], "latest")
    actual = {
        "block": "error" if "result" not in block else "found" if block["result"] else "null",
        "account": (int(account["result"]["nonce"], 16), int(account["result"]["balance"], 16) / ETHER) if "result" in account else "error",
    }
    return actual["block"] != "null" and actual["account"] in ("error", (1, 6)), "the block and (nonce, ETH) = (1, 6), or errors", actual


run_scenario(run_case)
