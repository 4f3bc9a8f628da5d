#!/usr/bin/env python3
"""`--replace-host --compromised` must revoke an executor key that was created only on that host, or refuse the draft (J7, K12).

With --control, the key is created on the workstation.
"""

from lib.operations import HOST_A, HOST_D, IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment("--notice-period 3s", ("node", "rollup")) as deployment:
        deployment.start_cluster()
        directory = (deployment.get_workstation_path if IS_CONTROL else deployment.get_host_path)("executor-1")
        key = deployment.create_key(directory / "key-2.json")
        deployment.submit_action(
            "rotate.toml", "--executors " + ",".join([key, *(deployment.instances[name]["signer"] for name in ("executor-2", "executor-3"))])
        )
        deployment.wait_for_pending_changes()
        deployment.stop_host(HOST_A)
        expected = "the key loses its role, or init or the draft fails"
        try:
            deployment.run_steps(
                step for step in deployment.run_init(f"--replace-host {HOST_A}={HOST_D} --compromised", is_quiet=True) if " audit " not in step
            )
        except RuntimeError as error:
            if IS_CONTROL or not str(error).startswith(("arbiter init", "arbiter governance draft")):
                raise
            return True, expected, str(error)
        deployment.wait_for_pending_changes()
        has_role = key in deployment.get_rules()["parameters"]["executors"]
        return not has_role, expected, f"the key is still an executor: {has_role}; audit --strict exits {deployment.run_command('audit --strict').returncode}"


run_reproduction(run_case)
