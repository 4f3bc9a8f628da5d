"""Messages from the L2 of an OpGethDevnet to its L1."""

from lib.harness import call_rpc, wait_until
from lib.reports import GWEI, compute_keccak, encode_call, encode_rlp

L2_MESSENGER = "0x4200000000000000000000000000000000000007"


def send_message(devnet, sender, target, value, minimum_gas):
    """Calls L2CrossDomainMessenger.sendMessage without data, and returns the hash of the included transaction."""
    url = devnet.descriptor["l2"]["rpcUrl"]
    fields = [
        int(call_rpc(url, "eth_chainId"), 16),
        int(call_rpc(url, "eth_getTransactionCount", sender.address, "latest"), 16),
        GWEI,
        10 * GWEI,
        500_000,
        bytes.fromhex(L2_MESSENGER[2:]),
        value,
        encode_call("sendMessage(address,bytes,uint32)", target, 96, minimum_gas, 0),
        [],
    ]
    signature = sender.sign_digest(compute_keccak(b"\x02" + encode_rlp(fields)))
    encoded = encode_rlp([*fields, int(signature[130:], 16) - 27, int(signature[2:66], 16), int(signature[66:130], 16)])
    transaction_hash = call_rpc(url, "eth_sendRawTransaction", "0x02" + encoded.hex())
    wait_until(lambda: call_rpc(url, "eth_getTransactionReceipt", transaction_hash), "the message's receipt on L2", 30)
    return transaction_hash
