#!/usr/bin/env python3
"""While the governors have not signed the action for `init --add-node`, correct roots must still verify (J4, J23).

The operator runs `roots` and `audit`, and reinstalls host C for an unrelated setting. With --control, the new instance is an executor.
"""

from lib.operations import HOST_C, HOST_D, IS_CONTROL, HostDeployment, call_json_rpc, poll_until, run_reproduction


def run_case():
    with HostDeployment(services=("node", "rollup", "proposer", "bridge")) as deployment:
        deployment.start_cluster()
        deployment.wait_until_ready("proposer-1", "bridge-1")
        if not deployment.is_settling():
            raise RuntimeError("no epoch resolves")
        deployment.run_init(f"--add-{'executor' if IS_CONTROL else 'node'} {HOST_D}", is_quiet=True)
        deployment.install_host(HOST_D)
        deployment.set_config("bridge-1", log_level="WARN")
        deployment.install_host(HOST_C)
        epoch = deployment.get_counter("sealedEpoch") + 3
        has_root = bool(poll_until(lambda: call_json_rpc(deployment.instances["bridge-1"]["rpcAddress"], "bridge_getRoot", hex(epoch)), 25))
        print("bridge-1:", deployment.request_path("bridge-1", "/readyz"))
        roots, audit = deployment.run_command("roots --timeout 8s"), deployment.run_command("audit")
        violation_count = audit.stdout.count("VIOLATION")
        return (
            has_root and not roots.returncode and not violation_count,
            "roots succeeds, audit reports no violation, and the bridge accepts new roots",
            (f"roots exits {roots.returncode}; audit reports {violation_count} violations; the bridge accepts new roots: {has_root}"),
        )


run_reproduction(run_case)
