#!/usr/bin/env python3
"""`arbiter apply` must not exit 0 while a removed instance keeps its role (J8).

After `init --remove executor-1 --compromised`, apply runs without the action's file. With --control, it gets the file.
"""

from lib.operations import IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment(services=("node", "rollup")) as deployment:
        deployment.start_cluster()
        deployment.run_init("--remove executor-1 --compromised", is_quiet=True)
        deployment.check_command("governance draft --deployment --compromised --output action.toml")
        deployment.sign_action("action.toml")
        result = deployment.run_command("apply" + " action.toml" * IS_CONTROL)
        has_role = deployment.instances["executor-1"]["signer"] in deployment.get_rules()["parameters"]["executors"]
        return (
            result.returncode != 0 or not has_role,
            "apply fails, or the key has lost its role",
            f"apply exits {result.returncode}; the key is still an executor: {has_role}",
        )


run_reproduction(run_case)
