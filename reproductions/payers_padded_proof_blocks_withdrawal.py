#!/usr/bin/env python3
"""A stranger's claim must not leave a withdrawal spent, with a proof that a payer has to refuse.

The stranger appends an empty node to the valid proof of another user's withdrawal, and claims it first. The payer verifies the listed
proof by the rules of the OP Stack's MerkleTrie.sol, as step 3 of docs/bridge.md requires. --control omits the empty node.
"""

import contextlib

from lib.connectors import run_reproduction
from lib.reports import ETHER, ROLLUP_NODES, Identity, compute_keccak, encode_word
from lib.withdrawals import HostsDeployment, RpcError


def split_item(data):
    """Returns the payload of the first RLP item, and the bytes after it."""
    if data[0] < 0x80:
        return data[:1], data[1:]
    length, offset = data[0] - (0xC0 if data[0] >= 0xC0 else 0x80), 1
    if length > 55:
        offset += length - 55
        length = int.from_bytes(data[1:offset], "big")
    return data[offset : offset + length], data[offset + length :]


def find_proof_error(release):
    """Returns the error of MerkleTrie.get for a path without embedded nodes, or None."""
    nodes = [bytes.fromhex(node[2:]) for node in release["proof"]["withdrawalProof"]]
    node_hash = encode_word(release["proof"]["outputRootProof"]["messagePasserStorageRoot"])
    key = compute_keccak(compute_keccak(encode_word(release["withdrawalHash"]) + bytes(32))).hex()
    for index, node in enumerate(nodes):
        if compute_keccak(node) != node_hash:
            return "invalid internal node hash"
        items, remainder = [], split_item(node)[0]
        while remainder:
            item, remainder = split_item(remainder)
            items.append(item)
        if len(items) == 17:
            node_hash, key = items[int(key[0], 16)], key[1:]
            continue
        path = items[0].hex()[2 - (items[0][0] >> 4 & 1) :]
        if not key.startswith(path):
            return "path remainder must share all nibbles with key"
        node_hash, key = items[1], key[len(path) :]
        if not key:
            return None if index == len(nodes) - 1 else "value node must be last node in proof (leaf)"
    return "ran out of proof elements"


def run_case(is_control):
    with HostsDeployment("--accounts 100 --tx-per-block 1") as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, "proposer-1", "bridge-1")
        included = [deployment.start_withdrawal(deployment.user, Identity().address, ETHER) for _ in range(3)][-1]
        deployment.wait_for_hold(included["epoch"], ["bridge-1"])
        claim = deployment.build_claim(included)
        claim["withdrawalProof"] += [] if is_control else ["0x"]
        with contextlib.suppress(RpcError):
            deployment.call_service("bridge-1", "bridge_claimWithdrawal", claim)
        result = deployment.run_command("withdrawal", "claim", "--wait", "--timeout", "30s", included["hash"])
        print("the user's own claim:", (result.stdout or result.stderr).strip())
        (release,) = deployment.call_arbiter("getReleases", "0x1")["items"]
        error = find_proof_error(release)
        return error is None, "the listed proof verifies, so the payer pays", f"the payer refuses the only release: {error}" if error else "it verifies"


run_reproduction(run_case)
