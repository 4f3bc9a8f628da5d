#!/usr/bin/env python3
"""The printed steps of `init --add-monitor` must not make vanguards of agents that `init --vanguards ADDRESS` has excluded (J4, J14).

With --control, the deployment has --vanguards none.
"""

from lib.operations import HOST_C, IS_CONTROL, HostDeployment, run_reproduction

OUTSIDE_VANGUARD = "0x" + "11" * 20


def run_case():
    with HostDeployment("--vanguards " + ("none" if IS_CONTROL else OUTSIDE_VANGUARD), ("node", "rollup")) as deployment:
        deployment.start_cluster()
        audit = deployment.run_command("audit --strict")
        before = deployment.get_rules()["parameters"]["vanguards"]
        deployment.run_steps(deployment.run_init(f"--add-monitor {HOST_C}", is_quiet=True))
        deployment.wait_for_pending_changes()
        after = deployment.get_rules()["parameters"]["vanguards"]
        return (
            after == before,
            f"{len(before)} vanguards, as in the genesis",
            f"{len(after)} vanguards; audit --strict of the new deployment exits {audit.returncode}",
        )


run_reproduction(run_case)
