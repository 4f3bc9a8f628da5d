#!/usr/bin/env python3
"""A bridge must not credit a payout that a proxy has altered on an http URL in arbiter_urls (C17, G12).

The proxy replaces the recipient of a bond withdrawal. With --control, it forwards the bytes unchanged.
The URL is a loopback address, so a fix that refuses only other addresses needs another test.
"""

from lib.operations import ETHER, IS_CONTROL, EditingProxy, HostDeployment, call_json_rpc, poll_until, run_reproduction

OTHER_RECIPIENT = "0x" + "33" * 20


def run_case():
    with HostDeployment(services=("node", "rollup", "bridge")) as deployment:
        recipient = deployment.instances["proposer-1"]["signer"]
        original, replacement = (f'"recipient":"{address}"'.encode() for address in (recipient, recipient if IS_CONTROL else OTHER_RECIPIENT))
        proxy = EditingProxy(deployment.instances["node-1"]["privateAddress"], lambda data: data.replace(original, replacement))
        deployment.set_config("bridge-1", arbiter_urls=["http://" + proxy.address])
        deployment.start_cluster()
        deployment.check_command(f"withdraw --keystore {deployment.get_workstation_path('proposer-1')}/key.json")

        def get_balances():
            return [
                int(call_json_rpc(deployment.instances["bridge-1"]["rpcAddress"], "bridge_getBalance", address), 16) / ETHER
                for address in (recipient, OTHER_RECIPIENT)
            ]

        balances = poll_until(lambda: any(get_balances()) and get_balances(), 20) or [0, 0]
        return balances[1] == 0, "the other address gets 0 ETH", "the recipient has {:g} ETH, and the other address {:g} ETH".format(*balances)


run_reproduction(run_case)
