#!/usr/bin/env python3
"""A sealer must not seal epochs from the node of another chain.

Two mock op-nodes serve chains 901 and 902. The sealer gets the URL of the second, which has pruned the anchor block.
With --control it still has that block.
"""

from lib.connectors import RpcProxy, run_reproduction
from lib.reports import NODES, SmallDeployment, hash_words, make_rpc_error, poll_until, reserve_ports

ANCHOR_BLOCK = 600


def make_op_node(chain_id, finalized_block, is_pruned):
    def answer_call(call):
        status = {"finalized_l1": {"hash": "0x" + "11" * 32, "number": 1}, "finalized_l2": {"number": finalized_block}}
        results = {
            "optimism_syncStatus": status,
            "optimism_rollupConfig": {"l1_chain_id": 1337, "l2_chain_id": chain_id, "deposit_contract_address": f"0x{chain_id:040x}"},
        }
        if call["method"] == "optimism_outputAtBlock":
            block = int(call["params"][0], 16)
            if block > finalized_block or (is_pruned and block < finalized_block - 128):
                return 200, make_rpc_error(call, -32000, "not found" if block > finalized_block else "missing trie node")
            word = "0x" + hash_words(chain_id, block).hex()
            results[call["method"]] = {
                "outputRoot": "0x" + hash_words(0, word, word, word).hex(),
                "blockRef": {"hash": word, "number": block},
                "withdrawalStorageRoot": word,
                "stateRoot": word,
                "syncStatus": status,
            }
        if call["method"] not in results:
            return 200, make_rpc_error(call, -32601, "the method does not exist")
        return 200, {"jsonrpc": "2.0", "id": call["id"], "result": results[call["method"]]}

    return RpcProxy(None, answer_call)


class ExistingChainDeployment(SmallDeployment):
    def _start_cluster(self):
        lock, base_port = reserve_ports()
        self.enter_context(lock)
        self.check_command("init", "--dir", str(self.directory), "--base-port", str(base_port), *self.init_flags)
        self.load_instances()
        self.start_services(*NODES)
        self.wait_until_ready(*NODES)


def run_case(is_control):
    with (
        make_op_node(901, ANCHOR_BLOCK, False) as own_node,
        make_op_node(902, 10 * ANCHOR_BLOCK, not is_control) as foreign_node,
        ExistingChainDeployment(f"--rollup-urls {own_node.url}") as deployment,
    ):
        deployment.set_config("sealer-1", rollup_urls=[foreign_node.url])
        deployment.start_services("sealer-1")
        poll_until(lambda: deployment.get_counter("sealedEpoch") >= 90, 10)
        sealed_epoch = deployment.get_counter("sealedEpoch")
        return sealed_epoch == 0, "no seal, because the chain has finalized no block after its anchor", f"{sealed_epoch} epochs are sealed"


run_reproduction(run_case)
