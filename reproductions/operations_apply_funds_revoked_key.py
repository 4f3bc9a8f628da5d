#!/usr/bin/env python3
"""`arbiter apply` must not deposit a bond for a revoked key (K2: a stolen key costs only the bonds that it stakes until the governors act).

The holder of a copy of prover-1's key withdraws its bond. The operator revokes that key with `apply revoke.toml` before creating a
successor, and runs `apply` once more. With --control, prover-1 gets its new key.json before the first `apply`.
"""

import shutil

from lib.operations import ETHER, IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment(services=("node", "rollup")) as deployment:
        deployment.start_cluster()
        address, directory = deployment.instances["prover-1"]["signer"], deployment.get_workstation_path("prover-1")
        for name in ("key.json", "key.password"):
            (shutil.move if IS_CONTROL else shutil.copy)(directory / name, deployment.root / name)
        if IS_CONTROL:
            deployment.create_key(directory / "key.json")
        deployment.check_command("withdraw --keystore ../key.json")
        deployment.check_command(f"governance draft --revoke {address} --output revoke.toml")
        deployment.sign_action("revoke.toml")
        withdrawn_total = 0
        for command_line in ("apply revoke.toml", "apply"):
            deployment.run_command(command_line)
            if address not in deployment.get_rules()["revokedKeys"]:
                raise RuntimeError("the key is not revoked")
            if balance := deployment.get_balance(address):
                deployment.check_command("withdraw --keystore ../key.json")
                withdrawn_total += balance
        return (
            withdrawn_total == 0,
            "the revoked key receives 0 ETH",
            f"the revoked key received and withdrew {withdrawn_total / ETHER:g} ETH after its revocation",
        )


run_reproduction(run_case)
