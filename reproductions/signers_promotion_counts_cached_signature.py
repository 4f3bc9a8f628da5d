#!/usr/bin/env python3
"""A new voter without a working rollup node is promoted, and all certificates stop, although `apply` succeeds (C4, J8, cluster-2).

node-1 has stopped since the last root. Its cached signature of that root passes the leader's check of the new majority.
In the control one more root resolves between the stop and the change.
"""

import socket

from lib.reports import poll_until
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction, wait_until


def run_case():
    with CustodianDeployment("--window 1s") as deployment, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))

        def is_certified(epoch):
            try:
                return bool(deployment.call_arbiter("getRoot", hex(epoch), nodes=["node-2"]))
            except OSError:
                return False

        deployment.seal_epochs(1)
        deployment.start_services("proposer-1")
        wait_until(lambda: is_certified(1), "certificate of epoch 1")
        saved_path = deployment.directory / "node-1/data/confirmed-root.json"
        wait_until(saved_path.exists, "the signature of node-1")
        deployment.stop_services("node-1")
        if IS_CONTROL:
            deployment.seal_epochs(2)
            wait_until(lambda: is_certified(2), "certificate of epoch 2")

        deployment.check_command("init", "--dir", ".", "--add-node", "127.0.0.1")
        deployment.load_instances()
        deployment.set_config("node-4", rollup_urls=[f"http://127.0.0.1:{closed_port.getsockname()[1]}"])
        deployment.start_services("node-4")
        deployment.check_command("governance", "draft", "--deployment", "--output", "action.toml")
        deployment.sign_action("action.toml", 1, 2)
        result = deployment.run_command("apply", "--timeout", "12s", "action.toml")
        print(result.stdout, result.stderr)
        deployment.seal_epochs(3)
        deployment.wait_for_counter("resolvedEpoch", 3)
        has_certificate = poll_until(lambda: is_certified(3), 12)
        return (
            has_certificate,
            "epoch 3 gets a certificate",
            f"apply exited with {result.returncode}; {deployment.get_metric('node-2', 'arbiter_replica_voters'):.0f} voters; certified: {has_certificate}",
        )


run_reproduction(run_case)
