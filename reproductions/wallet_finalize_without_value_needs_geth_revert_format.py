#!/usr/bin/env python3
"""`arbiter l1 finalize` must finalize a withdrawal without ETH, such as one of tokens, through any L1 node.

A proxy gives each revert of eth_call the format of Nethermind's issue 6024: code -32015, "VM execution error." and data "Reverted 0x...".
--control keeps geth's format.
"""

from lib.connectors import OpGethDevnet, RpcProxy, decrypt_keystore, run_reproduction
from lib.harness import wait_until
from lib.reports import ETHER, check_condition
from lib.wallet import send_message


def run_case(is_control):
    with OpGethDevnet() as devnet:
        devnet.fund_user(ETHER)
        user = decrypt_keystore(devnet.directory / "admin/user.json")

        def convert_revert(call):
            status, reply = endpoint.forward_call(call)
            error = reply.get("error", {})
            if not is_control and call["method"] == "eth_call" and "execution reverted" in error.get("message", ""):
                reply["error"] = {"code": -32015, "message": "VM execution error.", "data": "Reverted " + error.get("data", "0x")}
            return status, reply

        endpoint = devnet.enter_context(RpcProxy(devnet.descriptor["l1"]["rpcUrl"], convert_revert))
        transaction_hash = send_message(devnet, user, user.address, 0, 200_000)
        wait_until(lambda: '"relayed"' in devnet.run_command("withdrawal", "status", "--json", transaction_hash).stdout, "the root on L1", 90)
        result = devnet.run_command("l1", "finalize", "--keystore", "admin/user.json", "--l1-url", endpoint.url, "--timeout", "40s", transaction_hash)
        last_line = result.stderr.strip().rpartition("\n")[2]
        check_condition(result.returncode == 0 or "VM execution error" in last_line, result.stderr)
        return result.returncode == 0, "the withdrawal is finalized", f"the command exited with status {result.returncode}: {last_line}"


run_reproduction(run_case)
