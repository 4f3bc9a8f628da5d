#!/usr/bin/env python3
"""`arbiter l1 unpause` must refuse while a root on L1 is wrong.

The operator's L1 node stopped importing blocks long before the wrong root, but still broadcasts transactions, as a geth does
whose consensus client is down. A proxy stands for that node. --control uses the current node.
"""

from lib.connectors import PortalDeployment, RpcProxy, run_reproduction


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        l1 = deployment.l1
        stalled_number = l1.get_head_number()
        while int(l1.get_block(hex(stalled_number))["timestamp"], 16) > int(l1.get_block()["timestamp"], 16) - 3600:
            stalled_number -= 1

        def read_stalled_block(call):
            if call["method"] == "eth_blockNumber":
                return 200, {"jsonrpc": "2.0", "id": call["id"], "result": hex(stalled_number)}
            if call["method"] == "eth_estimateGas" and len(call["params"]) == 1:
                call["params"].append("latest")
            call["params"] = [hex(stalled_number) if value in ("latest", "pending", "safe", "finalized") else value for value in call.get("params", [])]

        stalled_node = deployment.enter_context(RpcProxy(l1.url, read_stalled_block))
        deployment.seal_epochs(1)
        deployment.post_wrong_root()
        deployment.check_command("l1", "pause", "--keystore", "admin/guardian.json")
        result = deployment.run_command(
            "l1", "unpause", "--timeout", "10s", "--keystore", "admin/l1-owner.json", "--l1-url", l1.url if is_control else stalled_node.url
        )
        print("l1 unpause:", result.returncode, result.stderr.strip())
        is_paused = deployment.is_portal_paused()
        return is_paused, "the portal stays paused, because epoch 1 has a wrong root on L1", f"the portal is {'paused' if is_paused else 'unpaused'}"


run_reproduction(run_case)
