#!/usr/bin/env python3
"""arbiter_submit refuses two valid releases that docs/api.md, "Signing", permits.

One has 100 KiB of data, within the documented 256 KiB. The other has viem's withdrawal object, which includes
withdrawalHash. With --control, the same releases have 1 KiB of data and no such field.
"""

import json

from lib.clients import IS_CONTROL, ApiDeployment, run_reproduction
from lib.harness import wait_until
from lib.reports import Identity, compute_keccak, encode_rlp, encode_word, generate_hash, hash_words, make_submit_batch, request_url

RELEASE_TYPE = "Release(address sender,bytes32 withdrawalHash,uint64 epoch,address target,uint256 value,bool imported,uint64 nonce)"
SEGMENT_COUNT = 60


def build_proof(address, data):
    """Returns the withdrawal hash, the proof and the output root of a message passer that holds one withdrawal."""
    withdrawal = {"nonce": "0x1", "sender": address, "target": address, "value": "0x5", "gasLimit": "0x5208"}
    withdrawal_hash = compute_keccak(b"".join(map(encode_word, (*withdrawal.values(), 192, len(data)))) + data)
    leaf = encode_rlp([b"\x20" + compute_keccak(hash_words(withdrawal_hash, 0)), b"\x01"])
    preimage = {
        "version": "0x" + bytes(32).hex(),
        "stateRoot": generate_hash(),
        "messagePasserStorageRoot": "0x" + compute_keccak(leaf).hex(),
        "latestBlockhash": generate_hash(),
    }
    proof = {"withdrawal": {**withdrawal, "data": "0x" + data.hex()}, "outputRootProof": preimage, "withdrawalProof": ["0x" + leaf.hex()]}
    return "0x" + withdrawal_hash.hex(), proof, "0x" + hash_words(*preimage.values()).hex()


def reproduce():
    proposer, guardian = Identity(), Identity()
    flags = f"--blocks-per-epoch {2 * SEGMENT_COUNT} --vanguards {proposer.address} --guardians {guardian.address}"
    with ApiDeployment(flags) as deployment:
        deployment.deposit_bond(proposer.address)
        sequencer, outcomes = deployment.load_identity("admin/sequencer.json"), {}
        for epoch, (name, data_size) in enumerate((("100 KiB of data", 1024 if IS_CONTROL else 100 << 10), ("viem's withdrawal", 0)), 1):
            withdrawal_hash, proof, root = build_proof(proposer.address, bytes(data_size))
            if epoch == 2 and not IS_CONTROL:
                proof["withdrawal"]["withdrawalHash"] = withdrawal_hash
            deployment.call_arbiter("submit", deployment.sign_seal(sequencer, epoch))
            deployment.propose_claim(proposer, deployment.call_arbiter("getSummary")["resolvedClaimId"], [root] * SEGMENT_COUNT)
            wait_until(lambda: deployment.get_counter("resolvedEpoch") == epoch, f"resolution of epoch {epoch}", 20)
            release = {"withdrawalHash": withdrawal_hash, "epoch": hex(epoch), "target": proposer.address, "value": "0x5", "imported": False, "nonce": "0x0"}
            submission = deployment.sign_submission(guardian, {"release": {**release, "proof": proof}}, RELEASE_TYPE, *release.values())
            reply = json.loads(request_url(deployment.get_url("node-1"), make_submit_batch([submission])[0])[1])
            outcomes[name] = reply["error"]["message"] if "error" in reply else "accepted"
        return set(outcomes.values()) == {"accepted"}, "both releases are accepted", outcomes


run_reproduction(reproduce)
