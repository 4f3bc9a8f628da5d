#!/usr/bin/env python3
"""`arbiter l1 signers --wait` must "return only once L1 has finalized the change".

A reorganization of depth 1 replaces the change's block with an empty one. --control omits the reorganization.
"""

from lib.connectors import PortalDeployment, run_reproduction
from lib.harness import call_rpc, wait_until
from lib.reports import NODES, encode_call, poll_until


def read_signer_version(deployment, tag):
    call = {"to": deployment.contracts["rootRelay"], "data": "0x" + encode_call("signerVersion()").hex()}
    return int(call_rpc(deployment.l1.url, "eth_call", call, tag), 16)


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        l1, directory, flags = deployment.l1, deployment.directory, []
        for name in NODES:
            deployment.check_command("keys", "new", "--random-password", "--keystore", f"new-{name}.json")
            flags += ["--old-key", directory / name / "key.json", "--new-key", directory / f"new-{name}.json"]
        l1.set_production(False)
        command = deployment.start_command("signers", "l1", "signers", "--wait", "--keystore", directory / "admin/l1-owner.json", *flags)
        wait_until(lambda: l1.list_pending(deployment.get_key_address("admin/l1-owner.json")), "the change in the L1 pool", 60)
        l1.build_block()
        wait_until(lambda: "0x" in deployment.read_log("signers"), "the command's receipt", 20)
        if not is_control:
            l1.set_head(l1.get_head_number() - 1)
            l1.build_block([])
        if not poll_until(lambda: command.poll() is not None, 6):
            l1.set_production(True)
            poll_until(lambda: command.poll() is not None, 30)
        latest, finalized = read_signer_version(deployment, "latest"), read_signer_version(deployment, "finalized")
        print(deployment.read_log("signers").strip())
        return (
            command.poll() != 0 or finalized == 1,
            "exit status 0 only once the finalized block has signer version 1",
            f"exit status {command.poll()}; signer version {latest} in the latest block and {finalized} in the finalized block",
        )


run_reproduction(run_case)
