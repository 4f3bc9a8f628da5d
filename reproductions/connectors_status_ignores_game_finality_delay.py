#!/usr/bin/env python3
"""`arbiter withdrawal status` must not show `claimable` while the portal refuses to pay.

An existing portal has two delays. This one is the stock portal 3.10.0, with a proof maturity delay of 5 s and a dispute game finality
delay of one hour. --control has a finality delay of 1 s.
"""

from lib.connectors import PortalDeployment, decrypt_keystore, run_reproduction
from lib.harness import call_rpc, wait_until
from lib.reports import ETHER, Identity, compute_keccak, encode_call, encode_rlp, encode_word, poll_until


def set_finality_delay(deployment, delay_s):
    """Upgrades the portal to the same code with another second constructor argument."""
    l1 = deployment.l1
    blocks = [call_rpc(l1.url, "eth_getBlockByNumber", hex(number), True) for number in range(l1.get_head_number())]
    creation = next(item for block in blocks for item in block["transactions"] if item["input"].endswith((encode_word(5) + encode_word(0)).hex()))
    code = bytes.fromhex(creation["input"][66:-64]) + encode_word(delay_s)
    fields = [
        int(creation["chainId"], 16),
        l1.get_nonce(l1.funder.address),
        10**9,
        10**10,
        int(creation["gas"], 16),
        bytes.fromhex(creation["to"][2:]),
        0,
        bytes(32) + code,
        [],
    ]
    signature = l1.funder.sign_digest(compute_keccak(b"\x02" + encode_rlp(fields)))
    call_rpc(
        l1.url,
        "eth_sendRawTransaction",
        "0x02" + encode_rlp([*fields, int(signature[130:], 16) - 27, int(signature[2:66], 16), int(signature[66:130], 16)]).hex(),
    )
    address = "0x" + compute_keccak(b"\xff" + bytes.fromhex(creation["to"][2:]) + bytes(32) + compute_keccak(code))[12:].hex()
    wait_until(lambda: call_rpc(l1.url, "eth_getCode", address, "latest") != "0x", "the new implementation", 20)
    l1.send_transactions(
        decrypt_keystore(deployment.directory / "admin/l1-owner.json"),
        {"recipient": deployment.contracts["portal"], "data": encode_call("upgradeTo(address)", address), "gas": 100_000},
    )


def run_case(is_control):
    with PortalDeployment("--window 1s --epoch-interval 4s", withdrawal_delay="5s") as deployment:
        set_finality_delay(deployment, 1 if is_control else 3600)
        deployment.start_services("rollup-1", "proposer-1", "relayer-1")
        deployment.wait_until_ready("rollup-1")
        withdrawal = deployment.start_withdrawal(ETHER, Identity().address)
        deployment.prove_withdrawal(withdrawal)
        poll_until(lambda: deployment.get_withdrawal_status(withdrawal)["state"] == "claimable", 15)
        status = deployment.get_withdrawal_status(withdrawal)
        result = deployment.run_command("l1", "finalize", "--timeout", "10s", "--keystore", "admin/user.json", withdrawal["transactionHash"])
        return (
            (status["state"] == "claimable") == (result.returncode == 0),
            "the state is claimable exactly if the portal pays",
            f"{status['state']}, with {int(status['timeLeftMs'], 16)} ms left; l1 finalize: {(result.stderr.splitlines() or ['paid'])[-1]}",
        )


run_reproduction(run_case)
