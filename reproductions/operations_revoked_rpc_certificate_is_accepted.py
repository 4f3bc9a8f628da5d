#!/usr/bin/env python3
"""A revoked certificate of the public API must be refused (J13, and J7 with equal host names).

Host A is replaced under its own name with --compromised, and its old rpc.crt is also revoked with `certificate revoke --cert`.
node-4 is then restarted with that old certificate and key. With --control, it is restarted with those of another authority.
"""

import shutil
import signal

from lib.operations import DEFAULT_FLAGS, HOST_A, IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment("--notice-period 3s", ("node", "rollup")) as deployment:
        deployment.start_cluster()
        deployment.stop_host(HOST_A)
        deployment.run_steps(deployment.run_init(f"--replace-host {HOST_A}={HOST_A} --compromised", is_quiet=True))
        revocation = deployment.run_command(
            f"certificate revoke --cert retired/node-1/rpc.crt --tls-dir admin/operator --peer {deployment.instances['node-2']['peerAddress']}"
        )
        expected = "a client refuses the certificate, or `certificate revoke` fails"
        if revocation.returncode:
            return True, expected, "`certificate revoke` failed"
        source = deployment.get_host_path("node-1")
        if IS_CONTROL:
            deployment.check_command(f"init --dir ../second {DEFAULT_FLAGS}", is_quiet=True)
            source = deployment.root / "second/hosts" / HOST_A / "node-1"
        deployment.stop_services("node-4", signal_number=signal.SIGTERM)
        for name in ("rpc.crt", "rpc.key"):
            shutil.copy(source / name, deployment.get_host_path("node-4"))
        deployment.start_services("node-4")
        deployment.wait_until_ready("node-4")
        result = deployment.run_command(f"ledger --timeout 10s --rpc-url https://{deployment.instances['node-4']['rpcAddress']}")
        return result.returncode != 0, expected, f"`certificate revoke` exits 0; `ledger` through the certificate exits {result.returncode}"


run_reproduction(run_case)
