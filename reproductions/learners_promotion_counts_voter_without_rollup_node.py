#!/usr/bin/env python3
"""A learner without a working rollup node is promoted while a voter's rollup node is down, and all certificates stop (C4, J8, signers-2).

node-1 runs, but has lost its rollup node. It still signs each root that the other two have certified, which passes the leader's check.
With --control its rollup node stays reachable.
"""

import signal
import socket

from lib.reports import NODES, TcpProxy, poll_until
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction, wait_until


def run_case():
    with CustodianDeployment("--window 1s") as deployment, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))

        def is_certified(epoch):
            try:
                return bool(deployment.call_arbiter("getRoot", hex(epoch), nodes=["node-2"]))
            except OSError:
                return False

        proxy = deployment.enter_context(TcpProxy(deployment.instances["rollup-1"]["rpcAddress"]))
        deployment.stop_services("node-1")
        deployment.set_config("node-1", rollup_urls=[proxy.url])
        deployment.start_services("node-1")
        deployment.wait_until_ready("node-1")
        deployment.seal_epochs(1)
        deployment.start_services("proposer-1")
        wait_until(lambda: is_certified(1), "certificate of epoch 1")
        proxy.is_dropping = not IS_CONTROL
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
        for name in NODES if result.returncode == 0 else ():  # The printed step after `apply` loads the new signers.
            deployment.stop_services(name, signal_number=signal.SIGTERM)
            deployment.start_services(name)
            deployment.wait_until_ready(name)
        deployment.seal_epochs(3)
        deployment.wait_for_counter("resolvedEpoch", 3)
        has_certificate = poll_until(lambda: is_certified(3), 10)
        return (
            has_certificate,
            "epoch 3 gets a certificate",
            f"apply exited with {result.returncode}; {deployment.get_metric('node-2', 'arbiter_replica_voters'):.0f} voters; certified: {has_certificate}",
        )


run_reproduction(run_case)
