"""A deployment of `arbiter init --hosts` in private network and mount namespaces. Importing this module enters them, which needs root."""

import hashlib
import json
import os
import subprocess
import sys
import traceback

_NETWORK_NAMESPACE = os.readlink("/proc/self/ns/net")
if os.environ.get("PARENT_NETWORK_NAMESPACE", _NETWORK_NAMESPACE) == _NETWORK_NAMESPACE:
    _environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, "-u", *sys.argv],
        {"GOMAXPROCS": "2", **_environment, "PARENT_NETWORK_NAMESPACE": _NETWORK_NAMESPACE},
    )

from lib.reports import Identity, compute_keccak, encode_rlp, request_url

IS_CONTROL = "--control" in sys.argv
CHAIN_ID = 901


class RpcError(OSError):
    """A JSON-RPC error response. A missing response is a plain OSError."""

    def __init__(self, error):
        super().__init__(error.get("message"))
        self.code, self.reason = error.get("code"), (error.get("data") or {}).get("reason")


def call_method(url, method, *params, timeout=15):
    status, body = request_url(url, {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}, timeout)
    if status != 200:
        raise OSError(f"{method}: HTTP status {status}: {body[:200]!r}")
    reply = json.loads(body)
    if "error" in reply:
        raise RpcError(reply["error"])
    return reply["result"]


def decrypt_keystore(path):
    """Returns the Identity of a temporary keystore that `arbiter init` wrote. It needs openssl."""
    keystore = json.loads(path.read_text())["crypto"]
    password, parameters = path.with_suffix(".password").read_bytes().splitlines()[0], keystore["kdfparams"]
    secret = hashlib.scrypt(password, salt=bytes.fromhex(parameters.pop("salt")), maxmem=2**30, **parameters)
    private_key = subprocess.run(
        ["openssl", "enc", "-d", "-aes-128-ctr", "-K", secret[:16].hex(), "-iv", keystore["cipherparams"]["iv"]],
        input=bytes.fromhex(keystore["ciphertext"]),
        capture_output=True,
        check=True,
        timeout=30,
    ).stdout
    return Identity(int.from_bytes(private_key, "big"))


def sign_transaction(identity, nonce, recipient, value, data=b""):
    """Returns a type 2 rollup transaction as a hex string."""
    fields = [CHAIN_ID, nonce, 0, 0, 100_000, bytes.fromhex(recipient[2:]), value, data, []]
    signature = identity.sign_digest(compute_keccak(b"\x02" + encode_rlp(fields)))
    return "0x02" + encode_rlp([*fields, int(signature[130:], 16) - 27, int(signature[2:66], 16), int(signature[66:130], 16)]).hex()


def run_reproduction(run_case):
    """run_case returns (holds, expected, actual). The exit status is 0 if the promise holds, 1 if not, and 2 if run_case raises."""
    try:
        holds, expected, actual = run_case()
    except BaseException:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if holds else 1)
