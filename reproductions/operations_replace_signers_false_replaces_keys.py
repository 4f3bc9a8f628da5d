#!/usr/bin/env python3
"""`init --replace-signers=false` must not replace the voters' keys (I7).

With --control, the flag is left out, and `init` refuses the existing directory.
"""

from lib.operations import IS_CONTROL, HostDeployment, read_key_address, run_reproduction


def run_case():
    with HostDeployment("--l1-chain-id 1337 --l1-url http://127.0.0.1:8545") as deployment:
        result = deployment.run_command("init --dir ." + " --replace-signers=false" * (not IS_CONTROL), is_quiet=True)
        replaced = [
            name
            for name in deployment.list_names("node")
            if read_key_address(deployment.get_workstation_path(name) / "key.json") != deployment.instances[name]["signer"]
        ]
        return not replaced, "no key is replaced", f"init exits {result.returncode}; replaced keys: {replaced}"


run_reproduction(run_case)
